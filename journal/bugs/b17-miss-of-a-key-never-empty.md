# A get missed a key that was never empty

**Found by** the project's own records, and shown on real processes by independent stress and history tests (model-run).

**How it showed.** A get had looked its key up, and the node went away. Another client replaced the hidden object. The get said `MISS`.

**Cause.** A buffer is bound to the first object that its key is found to hold. When a later lookup named another, the load
called that a miss, as is right only for a held location.

**Fix.** Such a get is `UNAVAILABLE`, with a cause that says so. It does not read the new value, since the buffer may hold some of the old.

**Tests.** `a_buffer_is_never_given_a_second_value_of_its_key`, which used to expect the miss, and
`a_held_location_of_a_replaced_object_is_a_miss`. The simulator now checks that a missed key was empty at some moment, but 400 seeds
did not find this bug with it.

**Cost.** A get whose key was removed and put again meanwhile is `UNAVAILABLE` too, where a miss was right.

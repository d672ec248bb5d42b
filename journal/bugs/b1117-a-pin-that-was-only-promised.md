# B1117: a pin was confirmed while it was only promised

**Found by** an independent test of earlier testers' leads (model-run).

**How it showed.** One worker saved a key again while its node was away. The node returned, a second worker's `put(pin=True)` was `EXISTS`, and a handover lost the pin.

**Cause.** The pin was promised to the put under way, in the primary's memory alone.

**Fix.** A pinning save ends any put that would replace a block which can be read and has inherited no pin. The stored object's pin is then logged as usual, and the other put finds that its key exists.
If that put is in the log already, the pinning save asks again. Pinning both was weighed, but the other put may be bound for a lent disk, or have fewer copies.

**Test.** `a_pin_that_is_confirmed_while_another_put_has_its_key_outlasts_a_failover`.

**Cost.** The other put's write is wasted.

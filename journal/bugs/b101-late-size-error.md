# B101: a call that raised for a mistake had filled other buffers

**Found by** a review (model-written) of the documents' promises, as D12 of [B45](b45-documents-disagree.md).

**How it showed.** A mistake must change nothing. If one key's disk was being reopened, the batch's other buffers were filled meanwhile. When that key's size
was learned and its buffer did not fit, the call raised `BufferSizeError`, and the caller could not tell which buffers had been written.

**Cause.** Reads wait for every key's first lookup, but not for a key that must be asked about again.

**Fix.** Once a read has begun, a buffer that does not fit makes only its key `UNAVAILABLE`, with the cause `DoesNotFit`. The next call learns the size in time, and raises.
Holding all reads back for that key would let one reopening disk stall a whole batch.

**Test.** `a_size_that_is_learned_late_fails_the_call_only_if_no_buffer_has_been_touched`.

**Cost.** One more variant of `Cause`.

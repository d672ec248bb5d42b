# B2672: a batch of LMCache's was counted under its first key's key space

**Found by** reading (model-run), and then shown by the test below. It was never released, and served no wrong bytes.

**Cause.** The adapter took a batch for one request. LMCache stores together all new chunks of one model name and rank, and that name does not cover the weights.
So when old and new weights saved through one server, `purge --key-space` could spare old blocks, and remove new ones.

**Fix.** A batch makes one put for each key space, and ends with the last of them.

**Test.** `test_a_purge_tells_apart_the_key_spaces_of_one_batch`. Before the fix, the purge took all five of its chunks.

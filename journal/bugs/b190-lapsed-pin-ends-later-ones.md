# A pin that lapsed ended those after it

**Found by.** Reading, while fixing [B170](b170-lent-pins-unpin-nodes-copies.md).

**How it showed.** In a test of the policy, only the last blocks of pinned chains were read, as by an engine that holds the heads itself. After half an hour none had a pin.

**Cause.** A lapse was handled as a lift, which takes the block's descendants along.

**Fix.** A lapse ends only pins that have lapsed themselves. The head then inherits the pin of what is still read.

**Test.** `a_pin_that_lapses_ends_none_that_is_still_read`.

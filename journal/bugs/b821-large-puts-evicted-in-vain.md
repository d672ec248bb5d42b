# B821 and B822: large puts among keeps evicted in vain

**Found by** testing what [B763](b763-scattered-pins-shut-out-large-puts.md) had left (model-run). Neither was released.

## B821: a put evicted and was then declined, on a healthy node

**How it showed.** A story put 39 sizes on each of six full disks with scattered keeps. Of those 234 puts, 19 evicted about their own size and were declined.

**Cause.** The put evicted its own bytes. The windows that are then cleared are each rounded up to whole blocks, so the last keeps had nowhere to go.

| Fix | Puts that evicted in vain, at 99 sizes on each disk |
|---|---|
| Evict as much as the windows take | 3 of 594. Eviction changes the mean size of an object, and so the windows' width |
| **Evict 64 blocks more, which covers any rounding** | 0 of 891, on nine disks |

**Test.** `a_put_of_any_size_among_scattered_keeps_is_saved_or_evicts_nothing`.

## B822: one put that could not be fitted made others evict

**How it showed.** A tenant's large put was declined. Another's smaller one then evicted on a disk with room, though its holes could have been joined.

**Cause.** Any failure rested the disk for 10 seconds, even if the put's size was to blame.

**Fix.** Only a node that moves nothing rests. After another failure the disk still joins holes, but for 10 seconds only puts of half that size may evict between its pins.

**What is left.** If a node moves nothing, one put in 10 seconds still evicts there in vain. The primary can't know that beforehand.

**Tests.** `a_put_too_large_to_join_holes_for_does_not_make_smaller_ones_evict`, `a_disk_that_cannot_move_its_keeps_evicts_in_vain_once_and_is_tried_again_after_a_rest`
and `after_a_failure_only_puts_of_half_the_size_may_move_pins_for_a_while`.

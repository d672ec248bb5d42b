# B408: a pinned prompt that passes the bound by a little loses nearly every pin

**Found by** an independent test of the fixes of pins (model-run). It is older than those.

**How it shows.** One prompt is pinned on 31% of the disks. After a flood it holds 0 to 11%, where the same blocks as lone keys keep 22%.

**Cause.** The oldest pin is lifted first, which is the head's. That takes up to 512 blocks behind it along, however small the excess.

**Failed.** Lifting those tail first, and only until they cover the excess. The prompt then kept 22%. But of four prompts of 17% each, the newest was cut in 9 of 10 runs of an independent test (model-run), and in none of 10 before.
A disk lifts only while its own pins pass its share. So an old prompt stopped at its disk's share, and the rest of the excess fell on the newest one's. And a chain of over 512 blocks kept a tail with no head. It was taken back.
A fix must lift by age across the disks, and from a chain's real end.

**Also.** A prompt of over 512 blocks can keep a pinned tail with no head, and the newest prompt is then cut in its place. With four prompts of 1,000 blocks and 17% each, that showed in 1 of 12 runs at f423c88, and in 4 of 12 now.
That is too few runs to tell, but [B402](b402-inherited-pins-lift-real-ones.md)'s fix may make it likelier: a lifted head that inherits its tail's pin is now lifted alone. That fix was kept, since its bug lost pins that were within the bound.

**Fix.** Pins are admitted head first while they fit, and the rest is saved unpinned. When a bound shrinks, a chain loses them from its tail. See [pins](../pins.md).

**Test.** `a_prompt_past_the_bound_is_saved_and_keeps_its_head`, `a_lowered_quota_ends_the_oldest_pins_and_a_chains_from_its_tail`

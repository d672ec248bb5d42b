# K51: a simulated run ended in `history_lost`

**Found by** the simulator, with `--turn-back` 612201 at 929ca79f. It was traced by replaying that commit.

**Cause.** The master that was asked had stood down, so another carried out its order as number 2. The simulated operator repeated the order 200 ms later, which stored number 3.
All then stood down for a number that no log held, and that operator never ran `recover` again. The alarm was a standby's, which had yet to apply the recovery. No answer was wrong.

**Fix.** None of its own. It is [B521](b521-election-overtakes-a-recovery.md)'s state. The command repeats an order only while it is busy, and tries again if no primary follows.
The masters now leave that state unaided where it costs nothing, and the simulated operator does what `status` says.

**Test.** `an_order_whose_master_is_gone_is_given_again_unaided_unless_history_was_lost`.

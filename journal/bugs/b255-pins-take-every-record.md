# Small pins took every record

**Found by.** An independent test of the fixes of eviction (model-run). It came with [B172](b172-record-limit-lifts-pins.md)'s fix.

**How it showed.** Pins had reached `--max-records`, in 1% of the bytes. Another tenant's 2,000 puts were `SAVED`, and none stayed.

**Cause.** Pins were lifted only once nothing else was left, and each new put was something else.

**Fix.** Pins have a bound in records too: three quarters of the limit. At the limit the oldest past it are lifted, first those of a tenant that is over its share.

**Test.** `small_pins_leave_a_quarter_of_the_record_limit_to_others`.

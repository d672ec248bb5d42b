# B379: a write regrew a file that was cut short, and a put then found a lost object

**Found by** `objects_that_cannot_be_read_are_hidden_and_named_until_they_return_or_are_replaced`, which failed once in CI, and then in 6 of 48 runs, eight at a time.

**How it showed.** A put that should have replaced a hidden object answered `EXISTS`.

**Cause.** Its write, beyond the cut, lengthened the file and left a hole. The node's trial reads of the hidden copies then succeeded, on zeros, so they were no longer hidden.
The write's sync failed, the put started over, and it found the old object.

**Fix.** A write past the end of a served file fails (`io/node/file.rs`).

**Tests.** `no_write_lengthens_a_file_that_was_cut_short` failed without the fix. The first test is unchanged, and passed 96 runs of 96.

**Guessed wrongly.** That the test was at fault, and the disk was opening again. It was made to repeat its gets. A review (model-run) showed that this was weaker and that the logs contradicted it, so it was undone.

**Cost.** One `lseek` for each write to a disk file, which was not timed.

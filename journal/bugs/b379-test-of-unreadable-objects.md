# B379: the test of unreadable objects could miss its scene

**Found by** a run of CI on a busy machine, where `objects_that_cannot_be_read_are_hidden_and_named_until_they_return_or_are_replaced` failed: a put that should have replaced a hidden object found it stored.

**Cause,** from the logs. The test's own. Cutting the file short also makes the disk open again. The gets of the second group met that, were `UNAVAILABLE` with no read, and so hid nothing. The test took the closed disk for hidden objects.

**Fix.** It keeps every check, and now also waits until that group is hidden while the disk serves the objects before the cut. It cost nothing.

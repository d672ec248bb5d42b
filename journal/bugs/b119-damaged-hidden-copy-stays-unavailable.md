# B119: a hidden copy that turned out damaged stayed unavailable

**Found by** an independent test of the fixes of the disks (model-run).

**How it showed.** A sector failed, and then gave wrong bytes to a reader that held the location. The key stayed `UNAVAILABLE`.

**Cause.** The node dropped the copy and its trial. The primary ignored `Lost` for an absent copy, since a node also says that of one that it can't list.

**Fix.** `Lost` says whether the copy was found corrupt, and then the record goes. For a hidden copy the node repeats it after each `Open`, as no reader would ask again.

**Test.** `an_unreadable_copy_goes_once_it_is_found_corrupt_and_not_for_being_unlisted` and `every_primary_learns_what_became_of_a_hidden_copy_with_no_new_mount`.

**Cost.** One byte in a message.

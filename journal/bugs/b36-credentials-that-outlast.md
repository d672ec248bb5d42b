# B36: expired and revoked credentials went on working

**Found by** independent tests of tenants and credentials, and of the operator's tools (model-run), and by a review of the code.

**How it showed.** A client went on a minute after its certificate had expired. An interrupted step of a rotation could not be taken again, and its error said to
go on. `fingerprint` passed a cut file. One bad file was logged 1,500 times in 20 s.

**Cause.** A peer's certificate was checked again only when this end's file changed. The stage was told from the authority's files, which change first. The
fingerprint covered only the first certificate. Each connection tried the bad file for itself. `switch` also copied the old authority without a sync.

**Fix.** A connection keeps its peer's expiry. A file names the step until every holder's file is written, and the next step is refused meanwhile. The
fingerprint covers every certificate, and fails on a damaged file. A bad file is tried once a second and logged once. The copy is durable before the rename.

**Tests.** `an_expiry_ends_a_connection_that_is_open`, `a_step_that_was_cut_short_is_finished_before_the_next`,
`a_copy_that_is_cut_anywhere_is_neither_loaded_nor_called_the_latest` and `test_a_broken_credential_is_logged_once`. No test cuts the power.

**Cost.** Every file's fingerprint has changed, so both ends of a comparison need the same release.

# B29: `status`, a snapshot or HTTP connections killed masters

**Found by** independent tests (model-run) of stress, of the masters and of tenants.

**How it showed.** With 65,000 tenants, one `kvkeep status` killed all three masters, and again after each restart. A snapshot that did not fit killed two of three. Slow HTTP connections killed a full one.

**Cause.** The status was one frame, and the encoder asserted 16 MiB. A snapshot wrote until the disk was full, and the log's next write was fatal. Each retry also left an increment. The web server's 128 sockets
were in nobody's count of descriptors.

**Fix.** A large reply goes in pieces, and an oversized frame ends only its connection. Snapshots, increments and incoming snapshots leave the log a quarter of the free room, or 256 MiB. HTTP has a share of the
limit on open files.

**Tests.** `cli/tests/operations/overgrown.rs` and `a_snapshot_that_does_not_fit_leaves_the_log_room_and_one_that_fits_is_written`.

**Cost.** A snapshot needs a third more free room than its size, or 256 MiB more. A master admits up to 128 fewer connections when open files are its limit.

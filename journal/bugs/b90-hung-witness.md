# B90: a hung drive keeps its seat, so one more failure stops removes, and `status` does not say why

Open. Found by an independent test of the fixes of the witnesses (model-run). The cause is from reading, and no fix has been tried.
Scripts are in [tests/known_bugs](../../tests/known_bugs/open.txt).

- **It takes.** Three nodes, one drive hung for five leases, and then another node dies. Had the first been dead, removes would go on. There is no `witnesses_missing`, and the put's cause is "no disk for it was open, or had room".
- **Cause.** `seating.rs`: `changes` keeps `MayReturn` until dormancy, which a hung drive never reaches, and `problems` counts only dormant disks. `grants.rs`, `grant`, answers `Later`, which the client can't tell from no room.
- **Script.** `hung_witness_keeps_its_seat.py`

# B816: a restart during `recover` calls for a second one

Open. The simulator [found it](../seeds-before-0.4.0.md) in one of 100,000 seeds with `--turn-back`.

The surviving masters restart between the forced election and its promotion. By reading, `note_order` keeps the marks that disks have shown only in memory until the promotion
logs them. A disk that has stored the recovery then raises `history_lost`. Gets miss until a second `recover`, which drops what was saved since the first.

No fix was tried. `tests/known_bugs/cluster/restart_during_recover.py` replays the seed, and should become a story, which other changes would not move.

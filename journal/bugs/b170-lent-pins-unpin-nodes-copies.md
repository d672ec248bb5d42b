# B170: lent pins unpin nodes copies

Open, and no fix has been tried. **Found by** an independent test of the fixes of eviction (model-run).

**How it shows.** When a lent disk lifts the pins of a prompt with two copies, the pinned blocks that follow it on the nodes lose their pins too, and can be evicted.

**Cause,** by reading. `Policy::limit_pins` unpins a lifted copy's descendants on any disk, and `Evictions::evict` takes each whole object for its one unpinned copy.

**Script.** `tests/known_bugs/eviction/lent_pins_unpin_nodes_copies.py`

# B286: one lender of three vouched for a backup from 0.3.0

**Found by** an independent test of the last fixes (model-run). It was what remained of [B111](b111-backup-from-before-the-upgrade.md).

**How it showed.** With no node, 0.3.0's master was backed up while one lender of three was in service. That one stopped, and the other two returned. After the upgrade they witnessed a remove.
The backup was restored, only the first lender mounted, and the removed value was a hit.

**Cause.** The lenders that an old log has in service can end its roll call by themselves. But 0.3.0 changed who was in service with no witness, so a later log of it can seat other disks altogether.

**Fix.** Whoever a backup calls, it serves a record only once the record's own disk has mounted. So at an upgrade with no node, each lent disk that holds anything is *unaware* until it has stored
a mark of this release. Until then no key that it holds or has held is given another value, or said to have none (`unaware.rs`).

**Tests.** `a_value_from_before_an_upgrade_ends_only_with_its_own_lender_as_a_witness`, and the model, which fails with `NoDiskIsUnaware`. The first script can no longer set its scene, since its remove is
`UNAVAILABLE`. With the first lender started for that remove, the backup raised `history_lost`.

**Cost.** With no node, the keys of a lender that does not return after the upgrade can't be removed or replaced, and its tenant can't be purged, until the disk is forgotten or replaced in place.
`status` names it, and the retention does not forget it. No rule avoids that: the backup would hear no other disk. The engines' keys all change with this upgrade, so they don't meet it.

**Not taken.** A call that needs a majority of all the expected lenders would hide every object at a plain upgrade beside a departed lender, and would miss lenders that the backup never knew.

That covers only an upgrade straight from 0.3.0 with no node, and not what 0.3.0 itself removed. The rest is [B330](b330-what-an-earlier-release-removed.md).

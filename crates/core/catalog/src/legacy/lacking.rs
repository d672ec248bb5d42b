//! The records that 6b3d1a5 kept for copies which the mounted file lacked, in case another file of the disk returned. One whose
//! range was needed stayed with no room.

use kvkeep_protocol::{MountGeneration, NamespaceId};

use crate::{Absence, Catalog, Cause, Change, CopyName, Mounted, NamespaceNumber, Slot};

impl Catalog {
    pub(crate) fn yield_room(&mut self, home: NamespaceNumber, named: CopyName, changes: &mut Vec<Change>) {
        let is_lacking = |&slot: &Slot| self.absence(slot) == Some(Absence::Lacking);
        let Some(slot) = self.find_copy(home, named).filter(is_lacking) else { return };
        let (record, mounted) = (*self.record(slot), &self.namespace(home).mounted);
        let (id, cause) = (mounted.id, Cause::Lost(mounted.mount));
        let survivor = self.copies(named.name).find(|&other| other != slot && self.is_live(other));
        if survivor.is_some() {
            self.remove(slot, cause, survivor, changes);
        } else {
            self.replace(home, record, record.generation, &[], &[slot], changes);
            self.absences.set(id, record.generation, record.blocks(), Some(Absence::Lacking));
        }
    }

    /// The file that has them is then like any other whose records lie under a former id.
    pub(crate) fn set_apart(&mut self, id: NamespaceId, unix_s: u32, changes: &mut Vec<Change>) {
        let Some(home) = self.namespace_number(id).filter(|&it| !self.namespace(it).mounted.forgetting) else { return };
        let frozen = self.freeze(home);
        let lacking = frozen.records().filter(|&(slot, _)| self.absence(slot) == Some(Absence::Lacking));
        let lacking = Vec::from_iter(lacking.map(|(slot, _)| slot));
        let mount = MountGeneration(self.last_mount.0 + 1);
        let id = u128::from_be_bytes(id.0).wrapping_add(u128::from(mount.0) << 96).into();
        if lacking.is_empty() || self.namespace_number(id).is_some() {
            return;
        }
        self.last_mount = mount;
        let dormant_since_unix_s = Some(unix_s);
        let apart = self.add_namespace(Mounted { id, mount, dormant_since_unix_s, draining: false, ..frozen.mounted });
        changes.push(Change::Mounted(apart));
        for slot in lacking {
            let (record, extents) = (*self.record(slot), Vec::from_iter(self.extents(slot)));
            self.replace(apart, record, record.generation, &extents, &[slot], changes);
        }
    }
}

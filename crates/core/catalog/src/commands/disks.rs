//! Mounting, reporting and forgetting disks.

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{
    ExtentGeneration, InstanceId, MountGeneration, NamespaceId, Release, TenantId,
    mount::{Disk, HeldCopy},
    probe::{self, Guard},
};

use crate::{Absence, Catalog, Change, Confirmed, CopyName, Labels, Mounted, Namespace, NamespaceNumber};

/// New tags are from 80 to 95.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum DiskCommand {
    Mount {
        namespace: NamespaceId,
        instance: InstanceId,
        replaces: Option<MountGeneration>,
        disk: Disk,
        owner: Option<TenantId>,
    } = 1,
    /// Every record of the namespace is confirmed by this mount's report, or is unreadable.
    Reported {
        namespace: NamespaceId,
        mount: MountGeneration,
    } = 2,
    Expire {
        namespace: NamespaceId,
        mount: MountGeneration,
        unix_s: u32,
    } = 3,
    Drain {
        namespace: NamespaceId,
        on: bool,
    } = 5,
    /// Where this instance has its file.
    SetPath {
        namespace: NamespaceId,
        instance: InstanceId,
        path: String,
    } = 19,
    /// Hides copies that this mount can't produce, or with `None` shows them again. The next mount shows all that are not damaged.
    SetAbsence {
        namespace: NamespaceId,
        mount: MountGeneration,
        absence: Option<Absence>,
        copies: Vec<CopyName>,
    } = 32,
    /// Hides the namespace for good, and leaves its seats vacant. It goes when its last record has been dropped.
    Forget {
        namespace: NamespaceId,
        mount: MountGeneration,
    } = 35,
    /// Puts this mount's copy of a key's present object on record. Void once it has reported.
    Adopt {
        namespace: NamespaceId,
        mount: MountGeneration,
        copy: HeldCopy,
    } = 41,
    /// Gives the records that 6b3d1a5 kept for another file of this disk a dormant namespace of their own.
    SetApart {
        namespace: NamespaceId,
        unix_s: u32,
    } = 80,
    /// Comes before this mount's adoptions.
    Adopting {
        namespace: NamespaceId,
        mount: MountGeneration,
    } = 81,
    /// Where this instance stands.
    SetRack {
        namespace: NamespaceId,
        instance: InstanceId,
        rack: Option<String>,
    } = 90,
    /// Another disk is up with this one's host label and path.
    HasNamesake(NamespaceId) = 91,
    /// What this instance runs.
    SetRelease {
        namespace: NamespaceId,
        instance: InstanceId,
        release: Release,
    } = 92,
}

impl DiskCommand {
    pub(crate) const TAGS: &[u8] = &[1, 2, 3, 5, 19, 32, 35, 41, 80, 81, 90, 91, 92];
}

impl Catalog {
    pub(crate) fn apply_disk(&mut self, command: &DiskCommand, changes: &mut Vec<Change>) {
        match *command {
            DiskCommand::Mount { namespace, instance, replaces, ref disk, owner } => {
                changes.extend(self.mount(namespace, instance, replaces, disk.clone(), owner).map(Change::Mounted));
            }
            DiskCommand::Reported { namespace, mount } => {
                if let Some((number, mounted)) = self.mounted_mut(namespace, Some(mount)) {
                    mounted.reported = true;
                    self.namespace_mut(number).given_up_bytes = 0;
                    self.namespace_mut(number).occupied.share();
                    changes.push(Change::Reported(Confirmed { namespace: number, records: self.taken(number) }));
                }
            }
            DiskCommand::Expire { namespace, mount, unix_s } => {
                let mount = Some(mount).filter(|_| !probe::broken(Guard::ExpiryNamesGeneration));
                match self.mounted_mut(namespace, mount) {
                    Some((number, mounted)) => {
                        mounted.dormant_since_unix_s.get_or_insert(unix_s);
                        changes.push(Change::Hidden(number));
                    }
                    None => probe::reached("catalog: an earlier instance's expiry was void"),
                }
            }
            DiskCommand::Forget { namespace, mount } => {
                if let Some((number, _)) = self.mounted_mut(namespace, Some(mount)) {
                    self.begin_forgetting(number, changes);
                    self.doubts.vacate(namespace);
                }
            }
            DiskCommand::Drain { namespace, on } => {
                if let Some((_, mounted)) = self.mounted_mut(namespace, None) {
                    mounted.draining = on || mounted.is_witness_only();
                    changes.push(Change::Rearranged);
                }
            }
            DiskCommand::SetAbsence { namespace, mount, absence, ref copies } => {
                if let Some((number, _)) = self.mounted_mut(namespace, Some(mount)) {
                    copies.iter().for_each(|&named| self.set_absence(number, named, absence, changes));
                }
            }
            DiskCommand::Adopt { namespace, mount, ref copy } => {
                if let Some((number, _)) = self.mounted_mut(namespace, Some(mount)).filter(|(_, it)| !it.reported) {
                    self.adopt(number, copy, changes);
                }
            }
            DiskCommand::Adopting { namespace, mount } => {
                if let Some((_, mounted)) = self.mounted_mut(namespace, Some(mount)) {
                    mounted.adopted_in = mount;
                }
            }
            DiskCommand::SetApart { namespace, unix_s } => self.set_apart(namespace, unix_s, changes),
            DiskCommand::SetRack { namespace, instance, ref rack } => {
                if let Some((_, mounted)) = self.mounted_mut(namespace, None).filter(|(_, it)| it.instance == instance)
                {
                    mounted.labels.rack.clone_from(rack);
                    changes.push(Change::Rearranged);
                }
            }
            DiskCommand::SetRelease { namespace, instance, ref release } => {
                self.set_release(namespace, instance, release)
            }
            DiskCommand::HasNamesake(namespace) => {
                if let Some((_, mounted)) = self.mounted_mut(namespace, None) {
                    mounted.labels.has_namesake = true;
                }
            }
            DiskCommand::SetPath { namespace, instance, ref path } => {
                if let Some((_, mounted)) = self.mounted_mut(namespace, None).filter(|(_, it)| it.instance == instance)
                {
                    mounted.path.clone_from(path);
                }
            }
        }
    }

    fn mount(
        &mut self,
        id: NamespaceId,
        instance: InstanceId,
        replaces: Option<MountGeneration>,
        disk: Disk,
        owner: Option<TenantId>,
    ) -> Option<NamespaceNumber> {
        // No snapshot with such a disk could be read back.
        if !disk.geometry.is_valid() {
            return None;
        }
        let mount = MountGeneration(self.last_mount.0 + 1);
        let mut fresh = Mounted {
            id,
            mount,
            instance,
            disk,
            owner,
            reported: false,
            dormant_since_unix_s: None,
            draining: false,
            forgetting: false,
            path: String::new(),
            erased_below: ExtentGeneration(0),
            adopted_in: MountGeneration(0),
            labels: Labels::default(),
        };
        fresh.draining = fresh.is_witness_only();
        let number = match self.mounted_mut(id, None) {
            Some((number, old)) => {
                if !old.yields_to(instance, replaces) || old.owner != owner {
                    probe::reached("catalog: a mount lost its compare-and-swap");
                    return None;
                }
                let draining = fresh.draining || old.draining && !old.is_witness_only();
                let Mounted { erased_below, adopted_in, .. } = *old;
                let has_namesake = old.labels.has_namesake && old.disk.host == fresh.disk.host;
                let labels = Labels { has_namesake, ..old.labels.clone() };
                *old = Mounted { draining, path: old.path.clone(), erased_below, adopted_in, labels, ..fresh };
                number
            }
            None => {
                self.shortfall.joined(&fresh);
                self.add_namespace(fresh)
            }
        };
        self.last_mount = mount;
        self.absences.mounted(id);
        Some(number)
    }

    pub(crate) fn add_namespace(&mut self, mounted: Mounted) -> NamespaceNumber {
        let at = self.namespaces.iter().position(Option::is_none).unwrap_or_else(|| {
            self.namespaces.push(None);
            self.namespaces.len() - 1
        });
        self.namespace_numbers.insert(mounted.id, NamespaceNumber(at as u32));
        self.namespaces_by_id.insert(mounted.id, NamespaceNumber(at as u32));
        let (usage, given_up_bytes, newest, occupied, list) = Default::default();
        self.namespaces[at] = Some(Namespace { mounted, usage, given_up_bytes, newest, occupied, list });
        NamespaceNumber(at as u32)
    }

    pub(crate) fn begin_forgetting(&mut self, number: NamespaceNumber, changes: &mut Vec<Change>) {
        let Namespace { mounted, usage, .. } = self.namespace_mut(number);
        mounted.forgetting = true;
        mounted.dormant_since_unix_s.get_or_insert(0);
        if usage.records > 0 {
            changes.push(Change::Hidden(number));
        }
        self.finish_forgetting(number, changes);
    }

    pub(crate) fn finish_forgetting(&mut self, number: NamespaceNumber, changes: &mut Vec<Change>) {
        let empty = |namespace: &mut Namespace| namespace.mounted.forgetting && namespace.usage.records == 0;
        if let Some(namespace) = self.namespaces[number.0 as usize].take_if(empty) {
            self.namespace_numbers.remove(&namespace.mounted.id);
            self.namespaces_by_id.remove(&namespace.mounted.id);
            self.levels.forget(namespace.mounted.id);
            self.count_forgotten(&namespace.mounted);
            self.pages.reclaim(namespace.list);
            changes.push(Change::Forgotten(number, namespace.mounted.id));
        }
    }
}

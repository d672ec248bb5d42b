//! The catalog as of one log position, frozen for snapshots and dumps.
//!
//! A snapshot's contents are a version byte, a [`Header`], the [`Additions`] since version 1, the [`Doubts`] since
//! version 2, and for each namespace its [`Mounted`] and then lists of [`Row`]s, the last of them empty.
//! Nothing derived is stored: not the index, and not what is free.

use std::{
    io::{self, Write},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{Extent, ExtentGeneration, Few, Identity, MountGeneration, TenantId, admin::StoredExtent, few};

use crate::{
    Catalog, CopyName, Doubts, FORMAT_VERSION, Mounted, Name, NamespaceNumber, Record, RunAll, Slot, Task, Terms,
    history::History, pages::FrozenPage, run_in_turn, tasks::shares,
};

/// One namespace's records at one moment.
#[derive(Clone, Debug)]
pub struct Frozen {
    pub mounted: Mounted,
    pub(crate) pages: Vec<FrozenPage>,
    pub(crate) tenants: FrozenTenants,
    pub(crate) clock_unix_s: u32,
}

/// Each one's id and latest purge.
pub(crate) type FrozenTenants = Arc<[(TenantId, ExtentGeneration)]>;

impl Frozen {
    pub fn records(&self) -> impl Iterator<Item = (Slot, &Record)> {
        self.pages.iter().flat_map(|page| page.records())
    }

    pub fn extents(&self) -> impl Iterator<Item = (Slot, Extent)> + Clone {
        self.pages.iter().flat_map(|page| {
            page.records().flat_map(|(slot, record)| page.extents(record).map(move |extent| (slot, extent)))
        })
    }

    /// As [`Catalog::is_dead`] was at that moment.
    pub fn is_dead(&self, record: &Record) -> bool {
        record.is_dead(self.clock_unix_s, self.tenants[usize::from(record.tenant.0)].1)
    }

    /// How a command would name this record.
    pub fn name_of(&self, record: &Record) -> CopyName {
        let name = Name { tenant: self.tenants[usize::from(record.tenant.0)].0, key: record.key };
        CopyName { name, copy: record.copy_id() }
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Header {
    pub position: u64,
    pub history: History,
    pub last_mount: MountGeneration,
    pub objects: u64,
    pub quotas: Vec<(TenantId, Option<u64>)>,
    pub namespaces: u32,
}

/// Its lists are in the order of the snapshot's tenants and namespaces.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Additions {
    pub clock_unix_s: u32,
    pub times_forced: Option<u32>,
    /// Name and `purged_below`.
    pub tenants: Vec<(Option<String>, ExtentGeneration)>,
    /// Path, a flag that is no longer used, and `erased_below`.
    pub namespaces: Vec<(String, bool, ExtentGeneration)>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Row {
    pub tenant: u16,
    pub identity: Identity,
    pub generation: ExtentGeneration,
    pub terms: Terms,
    pub rank: u32,
    #[borsh(serialize_with = "few::write", deserialize_with = "few::read")]
    pub extents: Few<Extent>,
}

/// The whole catalog at one moment. Using it lets go of each page in turn, so that fewer have to be copied.
#[derive(Clone, Debug)]
pub struct Image {
    header: Header,
    additions: Additions,
    doubts: Box<Doubts>,
    namespaces: Vec<Frozen>,
}

impl Image {
    /// `rank` is what the eviction policy knows of a record.
    pub fn write(self, out: &mut impl Write, rank: impl Fn(Slot) -> u32) -> io::Result<()> {
        (FORMAT_VERSION, &self.header, &self.additions, &self.doubts).serialize(out)?;
        let mut bytes = Vec::new();
        for Frozen { mounted, pages, .. } in self.namespaces {
            mounted.serialize(out)?;
            for page in pages {
                let row = |(slot, record): (Slot, &Record)| Row {
                    tenant: record.tenant.0,
                    identity: record.identity(),
                    generation: record.generation,
                    terms: record.terms(),
                    rank: rank(slot),
                    extents: page.extents(record).collect(),
                };
                let rows: Vec<_> = page.records().map(row).collect();
                if !rows.is_empty() {
                    bytes.clear();
                    rows.serialize(&mut bytes)?;
                    out.write_all(&bytes)?;
                }
            }
            Vec::<Row>::new().serialize(out)?;
        }
        Ok(())
    }

    /// Every extent, in lists of at most 32,768 (a page's 512 records of 64 extents).
    pub fn into_extents(self) -> impl Iterator<Item = Vec<StoredExtent>> + Send {
        self.namespaces.into_iter().flat_map(|Frozen { mounted, pages, .. }| {
            pages.into_iter().map(move |page| {
                let mut listed = Vec::new();
                for (_, record) in page.records() {
                    listed.extend(page.extents(record).map(|Extent { offset, length }| StoredExtent {
                        namespace: mounted.id,
                        offset,
                        length,
                        object: record.object,
                    }));
                }
                listed
            })
        })
    }
}

impl Catalog {
    pub fn image(&self) -> Image {
        self.image_with(run_in_turn)
    }

    /// 60 million records take one thread 20 ms to freeze.
    pub fn image_with(&self, run_all: RunAll) -> Image {
        let tenants = self.frozen_tenants();
        let numbers: Vec<_> = self.namespaces().map(|(number, _)| number).collect();
        let mut frozen: Vec<_> = shares(&numbers).map(|share| (share, Vec::new())).collect();
        let freeze = |&number: &NamespaceNumber| self.freeze_with(number, tenants.clone());
        let tasks = frozen.iter_mut().map(|(share, out)| Box::new(|| out.extend(share.iter().map(freeze))) as Task);
        run_all(&mut tasks.collect::<Vec<_>>());
        let namespaces: Vec<_> = frozen.into_iter().flat_map(|(_, out)| out).collect();
        let header = Header {
            position: self.position,
            history: self.history.clone(),
            last_mount: self.last_mount,
            objects: self.objects,
            quotas: self.tenants.iter().map(|tenant| (tenant.id, tenant.quota)).collect(),
            namespaces: namespaces.len() as u32,
        };
        let mounts = namespaces.iter().map(|frozen| &frozen.mounted);
        let additions = Additions {
            clock_unix_s: self.clock_unix_s,
            times_forced: self.times_forced,
            tenants: self.tenants.iter().map(|tenant| (tenant.name.clone(), tenant.purged_below)).collect(),
            namespaces: mounts.map(|it| (it.path.clone(), false, it.erased_below)).collect(),
        };
        Image { header, additions, doubts: Box::new(self.doubts.clone()), namespaces }
    }
}

//! The catalog as of one log position, frozen for snapshots and dumps.
//!
//! A snapshot's contents are a version byte, the other fields of [`Image`] in order,
//! and for each namespace its [`Mounted`] and then its records in [sections](crate::section), ended by a count of zero.
//! Since version 9 an empty list follows, and the runs' [tables](crate::tables).
//! Nothing derived is stored: not the index, and not what is free.

use std::{
    io::{self, Write},
    iter,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{
    Extent, ExtentGeneration, MountGeneration, TenantId,
    admin::StoredExtent,
    tasks::{join, map_all},
};

use crate::{
    Catalog, ClockLeads, CopyName, Doubts, Mounted, Name, Record, RunAll, Slot,
    absence::Absences,
    extras::Extras,
    former_tenants::FormerTenants,
    groups::Groups,
    history::History,
    key_spaces::{KeySpacePurges, KeySpaces},
    legacy::OldPins,
    levels::Levels,
    pages::FrozenPage,
    pins::Shards,
    run_in_turn,
    section::{self, SECTION_PAGES},
    shortfall::Shortfall,
    tables::TablePages,
};

/// One namespace's records at one moment.
#[derive(Clone, Debug)]
pub struct Frozen {
    pub mounted: Mounted,
    pub(crate) pages: Vec<FrozenPage>,
    pub(crate) tenants: FrozenTenants,
    pub(crate) key_space_purges: KeySpacePurges,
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
        let (tenant, purged_below) = self.tenants[usize::from(record.tenant.0)];
        record.is_dead(self.clock_unix_s, purged_below)
            || self.key_space_purges.kill(tenant, record.object, record.generation)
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

/// The whole catalog at one moment. Using it lets go of each page in turn, so that fewer have to be copied.
#[derive(Clone, Debug)]
pub struct Image {
    header: Header,
    additions: Additions,
    doubts: Box<Doubts>,
    evicted: u64,
    clock_leads: ClockLeads,
    absences: Absences,
    given_up: Vec<u64>,
    old_pins: OldPins,
    former_tenants: FormerTenants,
    levels: Levels,
    keep_time_s: u32,
    extras: Extras,
    shortfall: Shortfall,
    groups: Groups,
    key_spaces: KeySpaces,
    pub(crate) pins: Shards,
    pub(crate) namespaces: Vec<Frozen>,
    pub(crate) runs: TablePages,
}

/// What a snapshot holds of a namespace, in order.
enum Part {
    Start(Box<Mounted>),
    Section(Vec<FrozenPage>),
    End,
}

impl Part {
    fn all_of(Frozen { mounted, pages, .. }: Frozen) -> impl Iterator<Item = Self> {
        let mut pages = pages.into_iter();
        let sections = iter::repeat_with(move || Vec::from_iter(pages.by_ref().take(SECTION_PAGES)));
        let sections = sections.take_while(|pages| !pages.is_empty()).map(Self::Section);
        iter::once(Self::Start(mounted.into())).chain(sections).chain([Self::End])
    }
}

impl Image {
    /// `rank` is what the eviction policy knows of a record.
    pub fn write(self, out: &mut (impl Write + Send), rank: impl Fn(Slot) -> u32 + Sync) -> io::Result<()> {
        self.write_with(out, run_in_turn, rank)
    }

    /// While one thread writes some sections, others encode the next.
    pub fn write_with(
        self,
        out: &mut (impl Write + Send),
        run_all: RunAll,
        rank: impl Fn(Slot) -> u32 + Sync,
    ) -> io::Result<()> {
        const PARTS_AT_ONCE: usize = 16;
        self.write_preamble(out)?;
        self.pins.write(out)?;
        let version = self.version();
        let encode = |part| match part {
            Part::Start(mounted) => borsh::to_vec(&mounted).expect("writing to memory cannot fail"),
            Part::Section(pages) => section::encode_pages(version, &pages, &rank),
            Part::End => 0u32.to_le_bytes().to_vec(),
        };
        let mut parts = self.namespaces.into_iter().flat_map(Part::all_of);
        let mut encoded: Vec<Vec<u8>> = Vec::new();
        loop {
            let next = Vec::from_iter(parts.by_ref().take(PARTS_AT_ONCE));
            let write = || encoded.iter().try_for_each(|bytes| out.write_all(bytes));
            let (written, next) = join(run_all, write, || map_all(run_all, next, encode));
            written?;
            if next.is_empty() {
                0u32.serialize(out)?;
                return self.runs.write(out);
            }
            encoded = next;
        }
    }

    pub(crate) fn version(&self) -> u8 {
        self.levels.snapshot_version()
    }

    /// All that comes before the pins and the first namespace.
    pub(crate) fn write_preamble(&self, out: &mut impl Write) -> io::Result<()> {
        (self.levels.snapshot_version(), &self.header, &self.additions, &self.doubts, self.evicted, self.clock_leads)
            .serialize(out)?;
        (&self.absences.0, &self.given_up, &self.old_pins, &self.former_tenants).serialize(out)?;
        Vec::from_iter(self.namespaces.iter().map(|frozen| frozen.mounted.adopted_in)).serialize(out)?;
        (&self.header.history.signing, &self.header.history.forgiven).serialize(out)?;
        Vec::from_iter(self.namespaces.iter().map(|frozen| &frozen.mounted.labels)).serialize(out)?;
        self.levels.write(out)?;
        self.keep_time_s.serialize(out)?;
        if self.levels.snapshot_version() >= Extras::VERSION {
            (&self.extras, &self.shortfall).serialize(out)?;
        }
        if self.levels.snapshot_version() >= Absences::DAMAGE_VERSION {
            self.absences.write_damaged(out)?;
        }
        if self.levels.snapshot_version() >= Groups::VERSION {
            self.groups.serialize(out)?;
        }
        if self.levels.snapshot_version() >= KeySpaces::VERSION {
            self.key_spaces.serialize(out)?;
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
                        blocks: record.blocks(),
                    }));
                }
                listed
            })
        })
    }
}

impl Catalog {
    /// All at once. A master uses [`Self::begin_image`].
    pub fn image(&self) -> Image {
        let mut image = Image { runs: self.runs.freeze(), ..self.image_without_records() };
        for (frozen, (_, namespace)) in image.namespaces.iter_mut().zip(self.namespaces()) {
            frozen.pages = self.pages.freeze(&namespace.list);
        }
        image
    }

    pub(crate) fn image_without_records(&self) -> Image {
        let tenants = self.frozen_tenants();
        let namespaces =
            Vec::from_iter(self.namespaces().map(|(number, _)| self.frozen_without_records(number, tenants.clone())));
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
        Image {
            header,
            additions,
            doubts: Box::new(self.doubts.clone()),
            evicted: self.evicted,
            clock_leads: self.clock_leads,
            absences: self.absences.clone(),
            given_up: self.namespaces().map(|(_, namespace)| namespace.given_up_bytes).collect(),
            old_pins: self.old_pins.clone(),
            former_tenants: self.former_tenants.clone(),
            levels: self.levels.clone(),
            keep_time_s: self.pins.keep_time_s,
            extras: self.extras.clone(),
            shortfall: self.shortfall.clone(),
            groups: self.groups.clone(),
            key_spaces: self.key_spaces.clone(),
            pins: self.pins.shards.clone(),
            namespaces,
            runs: TablePages::default(),
        }
    }
}

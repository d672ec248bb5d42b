//! Reading a catalog back from a snapshot.
//!
//! One thread reads sections while others turn those before into pages. Then all derive the index and the occupied
//! ranges, each for its share of the namespaces.

use std::io::{self, Read};

use borsh::BorshDeserialize;
use kvkeep_protocol::{
    Extent,
    limits::MAX_DISK_BYTES,
    tasks::{join, map_all, shares},
};
use kvkeep_space::Occupied;
use rustc_hash::FxHashMap;

use crate::{
    Catalog, Doubts, Mounted, Namespace, NamespaceNumber, Record, RunAll, Slot, TenantNumber, Usage,
    command::{check_version, well_formed},
    image::{Additions, Header},
    index::{Index, IndexPart},
    pages::{FilledPage, PageFiller},
    rows::PAGE_RECORDS,
    section::{Row, Section},
};

/// Enough to keep several threads busy, and few enough that the same 50 MB of buffers are used over and over.
const SECTIONS_AT_ONCE: usize = 32;

/// What the eviction policy knew of each record of a snapshot.
#[derive(Debug, Default)]
pub struct Ranks {
    by_page: Vec<Vec<u32>>,
}

impl Ranks {
    #[inline]
    pub fn of(&self, slot: Slot) -> u32 {
        self.by_page[slot.page()][slot.row()]
    }
}

/// One section's records.
struct Decoded {
    home: NamespaceNumber,
    pages: Vec<FilledPage>,
    ranks: Vec<Vec<u32>>,
    usage_by_tenant: FxHashMap<u16, Usage>,
}

/// The part of a snapshot that follows its header.
struct Sections<R> {
    input: R,
    version: u8,
    namespaces_left: u32,
    /// The namespace whose sections come next.
    current: Option<NamespaceNumber>,
}

fn invalid(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("the snapshot holds {what}"))
}

impl Catalog {
    /// Reads what [`Image::write`](crate::Image::write) wrote, with the rank of each record.
    ///
    /// Records that overlap or lie out of bounds are kept: the next rebuild drops them through the log.
    pub fn read(input: &mut (impl Read + Send), hash_seed: u64, run_all: RunAll) -> io::Result<(Self, Ranks)> {
        let version = u8::deserialize_reader(input)?;
        check_version(version, "the snapshot")?;
        let Header { position, history, last_mount, objects, quotas, namespaces } = Header::deserialize_reader(input)?;
        let added = if version == 1 { Additions::default() } else { Additions::deserialize_reader(input)? };
        let Additions { clock_unix_s, times_forced, .. } = added;
        let mut catalog =
            Catalog { position, history, clock_unix_s, times_forced, last_mount, objects, ..Catalog::new(hash_seed) };
        if version >= 3 {
            catalog.doubts = Doubts::deserialize_reader(input)?;
            catalog.evicted = u64::deserialize_reader(input)?;
            catalog.wall_clock_lead_s = i64::deserialize_reader(input)?;
        }
        for (id, quota) in quotas {
            let number = catalog.enrol(id).ok_or_else(|| invalid("too many tenants"))?;
            catalog.tenants[usize::from(number.0)].quota = quota;
        }
        let ranks =
            catalog.read_records(Sections { input, version, namespaces_left: namespaces, current: None }, run_all)?;
        for (tenant, added) in catalog.tenants.iter_mut().zip(added.tenants) {
            (tenant.name, tenant.purged_below) = added;
            catalog.last_purge = catalog.last_purge.max(tenant.purged_below);
        }
        for (Namespace { mounted, .. }, added) in catalog.namespaces.iter_mut().flatten().zip(added.namespaces) {
            (mounted.path, _, mounted.erased_below) = added;
        }
        if catalog.objects > catalog.records {
            return Err(invalid("fewer records than objects"));
        }
        catalog.derive_all(run_all);
        Ok((catalog, ranks))
    }

    fn read_records(&mut self, mut sections: Sections<impl Read + Send>, run_all: RunAll) -> io::Result<Ranks> {
        let tenants = self.tenants.len();
        let mut ranks = Ranks::default();
        let mut undecoded = sections.read_some(self)?;
        while !undecoded.is_empty() {
            let decode_all = || map_all(run_all, undecoded, |(home, section)| decode(home, section, tenants));
            let (next, decoded) = join(run_all, || sections.read_some(self), decode_all);
            for section in decoded {
                self.add_section(section?, &mut ranks);
            }
            undecoded = next?;
        }
        Ok(ranks)
    }

    fn add_section(&mut self, section: Decoded, ranks: &mut Ranks) {
        let namespace = self.namespaces[section.home.0 as usize].as_mut().expect("it came before its sections");
        for (page, page_ranks) in section.pages.into_iter().zip(section.ranks) {
            let number = self.pages.add(&mut namespace.list, section.home, page);
            assert_eq!(number, ranks.by_page.len(), "a new catalog numbers its pages in order");
            ranks.by_page.push(page_ranks);
        }
        for (tenant, usage) in section.usage_by_tenant {
            namespace.usage.add(&usage);
            self.tenants[usize::from(tenant)].used += usage.bytes;
            self.tenants[usize::from(tenant)].uncompressed += usage.uncompressed;
            self.records += usage.records;
        }
    }

    /// Builds the index, and the ranges that each namespace has occupied.
    fn derive_all(&mut self, run_all: RunAll) {
        let numbers = Vec::from_iter(self.namespaces().map(|(number, _)| number));
        let (parts, ranges): (Vec<_>, Vec<_>) =
            map_all(run_all, shares(&numbers), |share| self.derive(share)).into_iter().unzip();
        for (number, occupied) in numbers.into_iter().zip(ranges.into_iter().flatten()) {
            self.namespace_mut(number).occupied = occupied;
        }
        self.index = Index::of(parts, run_all);
    }

    fn derive(&self, share: &[NamespaceNumber]) -> (IndexPart, Vec<Occupied>) {
        let namespaces = share.iter().map(|&number| self.namespace(number));
        let mut part = IndexPart::expecting(namespaces.clone().map(|it| it.usage.records as usize).sum());
        let (mut ranges, mut extents) = (Vec::new(), Vec::new());
        for namespace in namespaces {
            for page in self.pages.freeze(&namespace.list) {
                for (slot, record) in page.records() {
                    part.add(self.hash(record.tenant, record.key), slot);
                    extents.extend(page.extents(record));
                }
            }
            ranges.push(Occupied::of(extents.drain(..)));
        }
        (part, ranges)
    }
}

impl<R: Read> Sections<R> {
    /// Adds the namespaces that it comes to. Gives no section only at the end.
    fn read_some(&mut self, catalog: &mut Catalog) -> io::Result<Vec<(NamespaceNumber, Section)>> {
        let mut sections = Vec::new();
        while sections.len() < SECTIONS_AT_ONCE {
            if let Some(home) = self.current {
                match Section::read(&mut self.input, self.version)? {
                    Some(section) => sections.push((home, section)),
                    None => self.current = None,
                }
            } else if self.namespaces_left > 0 {
                let mounted = Mounted::deserialize_reader(&mut self.input)?;
                if !mounted.disk.geometry.is_valid() || catalog.namespace_number(mounted.id).is_some() {
                    return Err(invalid("an impossible namespace"));
                }
                self.namespaces_left -= 1;
                self.current = Some(catalog.add_namespace(mounted));
            } else {
                break;
            }
        }
        Ok(sections)
    }
}

fn decode(home: NamespaceNumber, section: Section, tenants: usize) -> io::Result<Decoded> {
    let mut filler = PageFiller::default();
    let mut ranks = Vec::new();
    let mut usage_by_tenant = FxHashMap::<u16, Usage>::default();
    section.for_each_row(|Row { tenant, identity, generation, terms, rank, extents }| {
        let addressable = |extent: &Extent| extent.fits(Extent { offset: 0, length: MAX_DISK_BYTES });
        if usize::from(tenant) >= tenants || !well_formed(identity.size, &extents) || !extents.iter().all(addressable) {
            return Err(invalid("an impossible record"));
        }
        let record = filler.push(Record::new(TenantNumber(tenant), identity, generation, terms), &extents);
        usage_by_tenant.entry(tenant).or_default().count(&record, |sum, more| sum + more);
        ranks.push(rank);
        Ok(())
    })?;
    let ranks = ranks.chunks(PAGE_RECORDS).map(<[u32]>::to_vec).collect();
    Ok(Decoded { home, pages: filler.finish(), ranks, usage_by_tenant })
}

//! Reading a catalog back from a snapshot. One thread decodes the records, and others follow it to derive the rest.

use std::io::{self, BufRead};

use borsh::BorshDeserialize;
use kvkeep_protocol::{
    Extent,
    limits::{MAX_DISK_BYTES, MAX_EXTENTS},
};
use kvkeep_space::Occupied;

use crate::{
    Catalog, Doubts, Mounted, Namespace, NamespaceNumber, Record, RunAll, Slot, TenantNumber,
    command::{check_version, well_formed},
    image::{Additions, Header, Row},
    index::{Index, IndexPart, hash},
    pages::FrozenPage,
};

/// No sound [`Row`] is longer.
const LONGEST_ROW_BYTES: usize = size_of::<Row>() + MAX_EXTENTS * size_of::<Extent>();
/// The namespaces are decoded in this many shares. While one is, other threads work on the share before it.
const SHARES: u32 = 32;

/// One namespace's records, with their ranks in the same order.
struct Decoded {
    home: NamespaceNumber,
    pages: Vec<FrozenPage>,
    ranks: Vec<u32>,
}

fn invalid(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("the snapshot holds {what}"))
}

/// Decodes straight from the buffer where it can, which spares a call and a copy for each field.
fn read_row(input: &mut impl BufRead) -> io::Result<Row> {
    let Some(mut rest) = input.fill_buf()?.get(..LONGEST_ROW_BYTES) else { return Row::deserialize_reader(input) };
    let row = Row::deserialize(&mut rest)?;
    let used = LONGEST_ROW_BYTES - rest.len();
    input.consume(used);
    Ok(row)
}

impl Catalog {
    /// Reads what [`Image::write`](crate::Image::write) wrote, and calls `loaded` with each record and its rank.
    ///
    /// Records that overlap or lie out of bounds are kept: the next rebuild drops them through the log.
    pub fn read(
        input: &mut (impl BufRead + Send),
        hash_seed: u64,
        run_all: RunAll,
        mut loaded: impl FnMut(NamespaceNumber, (Slot, &Record), u32) + Send,
    ) -> io::Result<Self> {
        let version = u8::deserialize_reader(input)?;
        check_version(version, "the snapshot")?;
        let Header { position, history, last_mount, objects, quotas, namespaces } = Header::deserialize_reader(input)?;
        let added = if version == 1 { Additions::default() } else { Additions::deserialize_reader(input)? };
        let Additions { clock_unix_s, times_forced, .. } = added;
        let mut catalog =
            Catalog { position, history, clock_unix_s, times_forced, last_mount, objects, ..Catalog::new(hash_seed) };
        if version >= 3 {
            catalog.doubts = Doubts::deserialize_reader(input)?;
        }
        for (id, quota) in quotas {
            let number = catalog.enrol(id).ok_or_else(|| invalid("too many tenants"))?;
            catalog.tenants[usize::from(number.0)].quota = quota;
        }
        let (mut unread, mut share, mut parts) = (namespaces, Vec::new(), Vec::new());
        while unread > 0 || !share.is_empty() {
            let (count, mut next, mut derived) = (unread.min(namespaces.div_ceil(SHARES)), Ok(Vec::new()), None);
            run_all(&mut [
                Box::new(|| next = (0..count).map(|_| catalog.read_namespace(input, run_all)).collect()),
                Box::new(|| derived = Some(derive(hash_seed, &share))),
                Box::new(|| {
                    for Decoded { home, pages, ranks } in &share {
                        let records = pages.iter().flat_map(FrozenPage::records);
                        records.zip(ranks).for_each(|(record, &rank)| loaded(*home, record, rank));
                    }
                }),
            ]);
            let (part, ranges) = derived.expect("every task has run");
            share.iter().zip(ranges).for_each(|(it, occupied)| catalog.namespace_mut(it.home).occupied = occupied);
            parts.push(part);
            (unread, share) = (unread - count, next?);
        }
        catalog.pages.drop_spare();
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
        catalog.index = Index::of(parts, run_all);
        Ok(catalog)
    }

    fn read_namespace(&mut self, input: &mut impl BufRead, run_all: RunAll) -> io::Result<Decoded> {
        let mounted = Mounted::deserialize_reader(input)?;
        if !mounted.disk.geometry.is_valid() || self.namespace_number(mounted.id).is_some() {
            return Err(invalid("an impossible namespace"));
        }
        let (home, mut ranks) = (self.add_namespace(mounted), Vec::new());
        while let rows @ 1.. = u32::deserialize_reader(input)? {
            for at in 0..rows {
                let row = read_row(input)?;
                let addressable = |extent: &Extent| extent.fits(Extent { offset: 0, length: MAX_DISK_BYTES });
                if usize::from(row.tenant) >= self.tenants.len()
                    || !well_formed(row.identity.size, &row.extents)
                    || !row.extents.iter().all(addressable)
                {
                    return Err(invalid("an impossible record"));
                }
                let record = Record::new(TenantNumber(row.tenant), row.identity, row.generation, row.terms);
                if at == 0 {
                    // No more than there are already, since the count of objects has not been checked.
                    self.pages.make_ahead(self.objects.saturating_sub(self.records).min(self.records), record, run_all);
                }
                self.store(home, record, &row.extents);
                ranks.push(row.rank);
            }
        }
        Ok(Decoded { home, pages: self.pages.freeze(&self.namespace(home).list), ranks })
    }
}

/// These namespaces' part of the index, and the ranges that each has occupied.
fn derive(hash_seed: u64, share: &[Decoded]) -> (IndexPart, Vec<Occupied>) {
    let (mut part, mut ranges) = (IndexPart::expecting(share.iter().map(|it| it.ranks.len()).sum()), Vec::new());
    for Decoded { pages, ranks, .. } in share {
        let mut extents = Vec::with_capacity(ranks.len());
        for page in pages {
            for (slot, record) in page.records() {
                part.add(hash(hash_seed, record.tenant, record.key), slot);
                extents.extend(page.extents(record));
            }
        }
        ranges.push(Occupied::of(extents.into_iter()));
    }
    (part, ranges)
}

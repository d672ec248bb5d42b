//! Reading a catalog back from a snapshot. One thread decodes the records, and then several derive the rest from them.

use std::io::{self, BufRead};

use borsh::BorshDeserialize;
use kvkeep_protocol::{
    Extent,
    limits::{MAX_DISK_BYTES, MAX_EXTENTS},
};
use kvkeep_space::Occupied;

use crate::{
    Catalog, Mounted, NamespaceNumber, Record, RunAll, Slot, Task, TenantNumber,
    command::{check_version, well_formed},
    image::{Additions, Header, Row},
    index::{Index, IndexPart},
    tasks::shares,
};

/// No sound [`Row`] is longer.
const LONGEST_ROW_BYTES: usize = size_of::<Row>() + MAX_EXTENTS * size_of::<Extent>();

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
    /// Reads what [`Image::write`](crate::Image::write) wrote, and calls `loaded` with each record and its rank. Keys
    /// can't be looked up until it returns.
    ///
    /// Records that overlap or lie out of bounds are kept: the next rebuild drops them through the log.
    pub fn read(
        input: &mut impl BufRead,
        hash_seed: u64,
        run_all: RunAll,
        mut loaded: impl FnMut(&Catalog, Slot, u32) + Send,
    ) -> io::Result<Self> {
        let version = u8::deserialize_reader(input)?;
        check_version(version, "the snapshot")?;
        let Header { position, history, last_mount, objects, quotas, namespaces } = Header::deserialize_reader(input)?;
        let added = if version == 1 { Additions::default() } else { Additions::deserialize_reader(input)? };
        let Additions { clock_unix_s, times_forced, .. } = added;
        let mut catalog =
            Catalog { position, history, clock_unix_s, times_forced, last_mount, objects, ..Catalog::new(hash_seed) };
        for (id, quota) in quotas {
            let number = catalog.enrol(id).ok_or_else(|| invalid("too many tenants"))?;
            catalog.tenants[usize::from(number.0)].quota = quota;
        }
        let ranks: Vec<_> =
            (0..namespaces).map(|_| catalog.read_namespace(input, run_all)).collect::<io::Result<_>>()?;
        catalog.pages.drop_spare();
        for (tenant, added) in catalog.tenants.iter_mut().zip(added.tenants) {
            (tenant.name, tenant.purged_below) = added;
            catalog.last_purge = catalog.last_purge.max(tenant.purged_below);
        }
        for (&(number, _), added) in ranks.iter().zip(added.namespaces) {
            let mounted = &mut catalog.namespace_mut(number).mounted;
            (mounted.path, mounted.replaced, mounted.erased_below) = added;
        }
        if catalog.objects > catalog.records {
            return Err(invalid("fewer records than objects"));
        }

        let numbers: Vec<_> = ranks.iter().map(|&(number, _)| number).collect();
        let mut derived: Vec<_> = shares(&numbers).map(|share| (share, Default::default())).collect();
        let stored = &catalog;
        let mut tasks: Vec<Task> = vec![Box::new(|| {
            for (number, ranks) in &ranks {
                let pages = stored.pages.freeze(&stored.namespace(*number).list);
                let records = pages.iter().flat_map(|page| page.records());
                records.zip(ranks).for_each(|((slot, _), &rank)| loaded(stored, slot, rank));
            }
        })];
        tasks.extend(derived.iter_mut().map(|(share, out)| Box::new(move || *out = stored.derive(share)) as Task));
        run_all(&mut tasks);
        drop(tasks);

        let mut parts = Vec::new();
        for (share, (part, ranges)) in derived {
            parts.push(part);
            share.iter().zip(ranges).for_each(|(&number, occupied)| catalog.namespace_mut(number).occupied = occupied);
        }
        catalog.index = Index::of(parts, run_all);
        Ok(catalog)
    }

    /// Gives its records' ranks, in the order of its pages.
    fn read_namespace(&mut self, input: &mut impl BufRead, run_all: RunAll) -> io::Result<(NamespaceNumber, Vec<u32>)> {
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
        Ok((home, ranks))
    }

    fn derive(&self, share: &[NamespaceNumber]) -> (IndexPart, Vec<Occupied>) {
        let records = share.iter().map(|&number| self.namespace(number).usage.records).sum::<u64>();
        let (mut part, mut ranges) = (IndexPart::expecting(records as usize), Vec::new());
        for &number in share {
            let mut extents = Vec::new();
            for page in self.pages.freeze(&self.namespace(number).list) {
                for (slot, record) in page.records() {
                    part.add(self.hash(record.tenant, record.key), slot);
                    extents.extend(page.extents(record));
                }
            }
            ranges.push(Occupied::of(extents.into_iter()));
        }
        (part, ranges)
    }
}

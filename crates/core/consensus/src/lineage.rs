//! Which forced recovery a history goes on from. Of two histories that have parted, the lesser lineage gives way.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

/// Set in a stored count that an id follows. Log files before version 3, and snapshots before 2, hold only counts.
const HAS_ID: u32 = 1 << 31;
/// Stored before a list of earlier recoveries. No lineage begins like this, since a count of zero has no id.
const HAS_EARLIER: u32 = HAS_ID;
/// Every message carries the list, at up to 29 bytes for each.
const MAX_EARLIER: usize = 32;

/// The default is that of a cluster which has never been recovered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Lineage {
    /// How many times an operator has forced recovery.
    pub count: u32,
    /// Tells apart recoveries that were made without knowing of each other.
    id: u64,
}

impl Lineage {
    /// The time only lets the later of two such recoveries win. If a clock is wrong, the other wins, with an alarm.
    pub fn next(self, unix_ms: i64, random: u16) -> Self {
        Self { count: (self.count + 1).min(HAS_ID - 1), id: (unix_ms.max(0) as u64) << u16::BITS | u64::from(random) }
    }

    fn read_after(count: u32, input: &mut impl Read) -> io::Result<Self> {
        let id = if count & HAS_ID == 0 { 0 } else { u64::deserialize_reader(input)? };
        Ok(Self { count: count & !HAS_ID, id })
    }
}

/// How long ago a recovery was, in milliseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Ago {
    /// For how much of that time a master is known to have been awake. It leaves out stalls, and no clock's jump adds to it.
    pub awake: i64,
    pub by_wall_clock: Option<i64>,
}

impl Ago {
    pub fn ms(self, trusts_wall_clock: bool) -> i64 {
        self.by_wall_clock.filter(|_| trusts_wall_clock).map_or(self.awake, |ago| ago.max(self.awake))
    }

    pub fn plus(self, other: Self) -> Self {
        let by_wall_clock = Some(self.ms(true).saturating_add(other.ms(true)));
        Self { awake: self.awake.saturating_add(other.awake), by_wall_clock }
    }
}

/// The recoveries before a history's latest, back to the last that emptied the cache. What was saved after any of them may
/// still be served. They are oldest first, each with how long before the latest it was.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Earlier(Box<[(Lineage, Ago)]>);

impl Earlier {
    pub fn iter(&self) -> impl Iterator<Item = (Lineage, Ago)> {
        self.0.iter().copied()
    }

    /// Whether the recovery that came after this one may have been pushed out of the list.
    pub fn may_lack_the_one_after(&self, lineage: Lineage) -> bool {
        self.0.len() == MAX_EARLIER && lineage.count < self.0[0].0.count
    }

    pub fn is_valid(&self) -> bool {
        self.0.len() <= MAX_EARLIER
    }
}

/// The recoveries that a log names.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Recoveries {
    pub latest: Lineage,
    pub earlier: Earlier,
}

impl Recoveries {
    pub fn emptied_by(latest: Lineage) -> Self {
        Self { latest, earlier: Earlier::default() }
    }

    /// `next` keeps the cache, and comes `gap` after the latest so far.
    pub fn kept_by(&self, next: Lineage, gap: Ago) -> Self {
        let last = (self.latest.count > 0).then_some((self.latest, gap));
        let mut earlier = Vec::from_iter(self.earlier.iter().map(|(it, ago)| (it, ago.plus(gap))).chain(last));
        earlier.drain(..earlier.len().saturating_sub(MAX_EARLIER));
        Self { latest: next, earlier: Earlier(earlier.into()) }
    }
}

impl BorshSerialize for Recoveries {
    fn serialize<W: Write>(&self, output: &mut W) -> io::Result<()> {
        if !self.earlier.0.is_empty() {
            (HAS_EARLIER, &self.earlier).serialize(output)?;
        }
        self.latest.serialize(output)
    }
}

impl BorshDeserialize for Recoveries {
    fn deserialize_reader<R: Read>(input: &mut R) -> io::Result<Self> {
        match u32::deserialize_reader(input)? {
            HAS_EARLIER => {
                let (earlier, latest) = BorshDeserialize::deserialize_reader(input)?;
                Ok(Self { latest, earlier })
            }
            count => Lineage::read_after(count, input).map(Self::emptied_by),
        }
    }
}

impl BorshSerialize for Lineage {
    fn serialize<W: Write>(&self, output: &mut W) -> io::Result<()> {
        if self.id == 0 { self.count.serialize(output) } else { (self.count | HAS_ID, self.id).serialize(output) }
    }
}

impl BorshDeserialize for Lineage {
    fn deserialize_reader<R: Read>(input: &mut R) -> io::Result<Self> {
        Self::read_after(u32::deserialize_reader(input)?, input)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_number_of_recoveries_is_stored_within_bounds_and_none_drops_out_unnoticed() {
        let mut all = vec![Recoveries::default()];
        for unix_ms in 1..2 * MAX_EARLIER as i64 {
            let last = all.last().unwrap();
            let next = last.kept_by(last.latest.next(unix_ms, 0), Ago { awake: 1, by_wall_clock: Some(5) });
            assert_eq!(borsh::from_slice::<Recoveries>(&borsh::to_vec(&next).unwrap()).unwrap(), next);
            assert!(next.earlier.is_valid());
            for old in all[1..].iter().map(|it| it.latest) {
                let steps = i64::from(next.latest.count - old.count);
                match next.earlier.iter().find(|&(it, _)| it == old) {
                    Some((_, ago)) => assert_eq!((ago.ms(false), ago.ms(true)), (steps, 5 * steps)),
                    None => assert!(next.earlier.may_lack_the_one_after(old)),
                }
            }
            all.push(next);
        }
    }
}

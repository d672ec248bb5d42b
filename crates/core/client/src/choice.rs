//! Which group a prompt is loaded from, and which it is saved in. A choice is only a hint: a wrong one costs a miss or a second copy.
//!
//! A prompt is loaded from the group that holds most of it, and is mostly saved there too. Its first new key also draws a
//! group, by the groups' sizes. Now and then the whole chain is saved in that one instead, and the more often the less of it
//! must be written again. So a conversation stays whole, and a system prompt that many share gets a copy in each group.
//! journal/choosing-a-group.md has the other rules that were tried.

mod search;

use kvkeep_protocol::KeyDigest;

pub(crate) use self::search::Search;

/// What a move may write again on average, as a part of the prompt's new blocks, if the two groups are equally busy.
const LEAST_SPREAD: f64 = 0.02;
/// The same if the drawn group has had no saves at all, as a new one has not.
const MOST_SPREAD: f64 = 4.0;
/// A group that gets this part of another's writes, for its size, is as busy as that one.
const EVEN_ENOUGH: f64 = 0.9;

/// What one group says of a prompt, and of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Offer {
    /// Its line in the cluster file, from 0.
    pub group: usize,
    /// How many of the prompt's leading blocks it has.
    pub held: usize,
    /// The bytes of the disks that take saves.
    pub capacity: u64,
    /// The bytes that it has saved lately, over the same time as the other groups.
    pub recent_writes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Chosen {
    /// The group to load from, and how many leading blocks it has.
    pub source: usize,
    pub matched: usize,
    /// The group to save in, and how many leading blocks it has.
    pub target: usize,
    pub held: usize,
}

/// Without an offer, both groups are the first. Equal arguments give equal choices in every process.
pub fn choose(keys: &[KeyDigest], offers: &[Offer]) -> Chosen {
    let Some(matched) = offers.iter().map(|offer| offer.held).max() else { return Chosen::default() };
    let anchor = keys.get(matched).or(keys.last()).copied().unwrap_or_default();
    // Weighted rendezvous hashing: a group that comes or goes changes no draw among the others.
    let score = |offer: &Offer| (offer.capacity as f64 + 1.0) / -fraction(anchor, offer.group as u64).ln();
    let draw = |least| offers.iter().filter(|it| it.held >= least).max_by(|a, b| score(a).total_cmp(&score(b)));
    let [source, drawn] = [matched, 0].map(|least| draw(least).expect("some group holds that many"));
    let (new, again) = (keys.len().saturating_sub(matched) as f64, (matched - drawn.held) as f64);
    let moves = drawn.capacity > 0
        && (source.capacity == 0 || fraction(anchor, u64::MAX) * again < spread(source, drawn) * new);
    let target = if moves { drawn } else { source };
    Chosen { source: source.group, matched, target: target.group, held: target.held }
}

/// Rises as the drawn group falls behind the source in writes. That fills a new group, and relieves a busy one.
fn spread(source: &Offer, drawn: &Offer) -> f64 {
    let [from, to] = [source, drawn].map(|offer| (offer.recent_writes as f64 + 1.0) / offer.capacity as f64);
    let shortfall = (1.0 - to / from / EVEN_ENOUGH).max(0.0);
    LEAST_SPREAD + MOST_SPREAD * shortfall.powi(3)
}

/// Uniform between 0 and 1, and never either.
fn fraction(key: KeyDigest, salt: u64) -> f64 {
    let hash = blake3::Hasher::new().update(&key.0).update(&salt.to_le_bytes()).finalize();
    let bits = u32::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes"));
    (f64::from(bits) + 0.5) / 2f64.powi(32)
}

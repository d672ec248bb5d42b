//! Which group a prompt is loaded from, and which it is saved in. A choice is only a hint: a wrong one costs a miss or a second copy.
//!
//! A prompt is loaded from the group that holds most of it, and is mostly saved there too. Its first new key also draws a
//! group, by the groups' sizes and with a bias against busy ones. Now and then the whole chain is saved in that one instead: the more
//! often, the less of it must be written again and the idler that group is. So a conversation stays whole, and a system prompt that many
//! share gets a copy in each group. journal/choosing-a-group.md has the other rules that were tried.

mod memory;
mod search;

use std::{fmt, sync::Arc};

use kvkeep_protocol::KeyDigest;

pub use self::memory::{Guess, Memory};
pub(crate) use self::search::Search;

/// What a move may write again on average, as a part of the prompt's new blocks, if the two groups are about equally busy.
const LEAST_SPREAD: f64 = 0.005;
/// How much more if the drawn group has had no saves at all, as a new one has not.
const MOST_SPREAD: f64 = 4.0;
/// That falls so steeply that a group with a third of another's writes gains about as much as the least.
const STEEPNESS: i32 = 16;
/// A group's writes change its weight in the draw by this factor at most, either way.
const MOST_BIAS: f64 = 2.0;

/// A prompt whose keys are digested only when they are needed. A choice needs a twentieth of a long one's.
#[derive(Clone)]
pub struct Prompt {
    pub length: usize,
    /// Gives the key at a position.
    pub digest: Arc<dyn Fn(usize) -> KeyDigest + Send + Sync>,
}

impl Prompt {
    /// The key that draws a group, if so many blocks are held: the first new one, or else the last.
    fn anchor(&self, held: usize) -> KeyDigest {
        self.length.checked_sub(1).map(|last| (self.digest)(last.min(held))).unwrap_or_default()
    }
}

impl From<Vec<KeyDigest>> for Prompt {
    fn from(keys: Vec<KeyDigest>) -> Self {
        Self { length: keys.len(), digest: Arc::new(move |at| keys[at]) }
    }
}

impl fmt::Debug for Prompt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a prompt of {} keys", self.length)
    }
}

/// What one group says of a prompt, and of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Offer {
    /// Its line in the cluster file, from 0.
    pub group: usize,
    /// How many of the prompt's leading blocks it has.
    pub held: usize,
    /// The bytes of its nodes' disks that take saves.
    pub capacity: u64,
    /// The bytes that those have saved lately, over the same time as the other groups.
    pub recent_writes: u64,
    pub preference: Preference,
}

/// What the client itself knows of a group. The draw is only among those with the highest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Preference {
    /// The client's last save there stored nothing. A group that fails its saves has few writes, and would draw ever more.
    Failing,
    #[default]
    Plain,
    /// The disk that the client lends is there.
    Lent,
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
pub fn choose(prompt: &Prompt, offers: &[Offer]) -> Chosen {
    let Some(matched) = offers.iter().map(|offer| offer.held).max() else { return Chosen::default() };
    let anchor = prompt.anchor(matched);
    let mean_load = offers.iter().map(Offer::writes).sum::<f64>() / offers.iter().map(Offer::size).sum::<f64>();
    let weight = |offer: &Offer| offer.size() * (mean_load / offer.load()).clamp(1.0 / MOST_BIAS, MOST_BIAS);
    let score = |offer: &Offer| score(anchor, offer.group, weight(offer));
    let is_better = |a: &&Offer, b: &&Offer| a.rank().cmp(&b.rank()).then_with(|| score(a).total_cmp(&score(b)));
    let draw = |least| offers.iter().filter(|offer| offer.held >= least).max_by(is_better);
    let [source, drawn] = [matched, 0].map(|least| draw(least).expect("some group holds that many"));

    let (new, again) = (prompt.length.saturating_sub(matched) as f64, (matched - drawn.held) as f64);
    let shortfall = (1.0 - drawn.load() / source.load()).max(0.0);
    let spread = LEAST_SPREAD + MOST_SPREAD * shortfall.powi(STEEPNESS);
    let is_worth_it = fraction(anchor, u64::MAX) * again < spread * new;
    let target = if drawn.takes_saves() && (is_worth_it || !source.takes_saves()) { drawn } else { source };
    Chosen { source: source.group, matched, target: target.group, held: target.held }
}

impl Offer {
    fn takes_saves(&self) -> bool {
        self.capacity > 0 || self.preference == Preference::Lent
    }

    fn rank(&self) -> (bool, Preference) {
        (self.takes_saves(), self.preference)
    }

    fn size(&self) -> f64 {
        self.capacity as f64 + 1.0
    }

    fn writes(&self) -> f64 {
        self.recent_writes as f64 + 1.0
    }

    fn load(&self) -> f64 {
        self.writes() / self.size()
    }
}

/// Weighted rendezvous hashing: a group that comes or goes changes no draw among the others.
fn score(anchor: KeyDigest, group: usize, weight: f64) -> f64 {
    weight / -fraction(anchor, group as u64).ln()
}

/// Uniform between 0 and 1, and never either.
fn fraction(key: KeyDigest, salt: u64) -> f64 {
    let hash = blake3::Hasher::new().update(&key.0).update(&salt.to_le_bytes()).finalize();
    let bits = u32::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes"));
    (f64::from(bits) + 0.5) / 2f64.powi(32)
}

//! Learns, for each class and age, the chance that a block is read again, and from that what it is worth.
//!
//! A hazard is reuses over exposure: the ticks that blocks spent waiting in that class and band. Exposure comes from a
//! census of stored blocks and ghosts, so a block that is forgotten leaves both counts, and biases neither.
//! Where a cell has seen little, it leans on a shared curve by age, times a factor for each feature of its class.
//! Invariant: with no reuse seen, older is worth less, as in LRU.

use std::sync::Arc;

use crate::{
    age::{BANDS, band, through_band, width},
    history::{CLASSES, History, POPULAR, features},
};

// How many reused chains it takes for an estimate to move halfway from its prior.
const BAND_EVIDENCE: f64 = 2.0;
const FEATURE_EVIDENCE: f64 = 125.0;
const CLASS_EVIDENCE: f64 = 250.0;
/// With no evidence, a hazard falls by this much a band.
const FADE: f64 = 0.85;

/// Hazards by band, for ordinary and for popular classes.
type Curves = [[f64; BANDS]; 2];
/// For each feature and each of its values, how it scales a hazard.
type Factors = [[f64; 8]; 4];

#[derive(Clone, Copy, Default)]
struct Tally {
    reuses: f64,
    exposure: f64,
}

impl Tally {
    fn add(&mut self, reuses: f64, exposure: f64) {
        self.reuses += reuses;
        self.exposure += exposure;
    }

    /// The observed rate, drawn toward `prior` as if that had been seen for `weight` reuses.
    fn rate(self, prior: f64, weight: f64) -> f64 {
        ((self.reuses + weight) / (self.exposure + weight / prior)).max(1e-30)
    }
}

pub struct Model {
    tallies: Vec<[Tally; BANDS]>,
    levels: Levels,
    /// Blocks offered for saving, by class.
    offered: Vec<f64>,
    standings: Standings,
}

/// For each class, the hits for each tick of keeping, at the start of each band.
#[derive(Clone)]
pub struct Levels(Arc<Vec<[f32; BANDS]>>);

impl Levels {
    #[inline]
    pub fn at(&self, history: History, age: u32) -> f32 {
        let (levels, band) = (&self.0[history.class()], band(age));
        // Without the slope, a whole band of ages would come up for eviction at once.
        let (from, to) = (levels[band], levels[(band + 1).min(BANDS - 1)]);
        from + (to - from) * through_band(age)
    }
}

/// For each class, the share of offered blocks that are likelier to be read, and its own share.
#[derive(Clone)]
pub struct Standings(Arc<[(f64, f64); CLASSES]>);

impl Standings {
    /// From 0 for the saves likeliest to be read, to 1 for the least likely.
    pub fn of(&self, history: History) -> f64 {
        self.among_equals(history, 0.5)
    }

    /// The same for a save that has this `place`, from 0 to 1, among those of its class.
    pub fn among_equals(&self, history: History, place: f64) -> f64 {
        let (ahead, own) = self.0[history.class()];
        if history.pinned { 0.0 } else { ahead + own * place }
    }
}

impl Model {
    pub fn new() -> Self {
        let mut model = Self {
            tallies: vec![[Tally::default(); BANDS]; CLASSES],
            levels: Levels(Arc::new(vec![[0.0; BANDS]; CLASSES])),
            offered: vec![0.0; CLASSES],
            standings: Standings(Arc::new([(0.0, 0.0); CLASSES])),
        };
        model.refit(1.0, 0);
        model
    }

    pub fn saw_reuse(&mut self, history: History, age: u32, weight: f64) {
        self.tallies[history.class()][band(age)].reuses += weight;
    }

    pub fn saw_waiting(&mut self, history: History, age: u32, ticks: f64) {
        self.tallies[history.class()][band(age)].exposure += ticks;
    }

    pub fn saw_offer(&mut self, history: History) {
        self.offered[history.class()] += 1.0;
    }

    /// The bits of a positive float, which order as it does.
    pub fn level(&self, history: History, age: u32) -> u32 {
        self.levels.at(history, age).to_bits()
    }

    pub fn levels(&self) -> &Levels {
        &self.levels
    }

    pub fn standings(&self) -> &Standings {
        &self.standings
    }

    /// Works out every level anew, then scales what was seen by `keep`. A save counts as read if that happens by the
    /// age `horizon`.
    pub fn refit(&mut self, keep: f64, horizon: u32) {
        let mut factors: Factors = std::array::from_fn(|feature| std::array::from_fn(|value| guess(feature, value)));
        let mut curves = [[0.0; BANDS]; 2];
        for _ in 0..2 {
            curves = self.fit_curves(&factors);
            self.fit_factors(&curves, &mut factors);
        }
        let mut chances = Vec::with_capacity(CLASSES);
        for class in 0..CLASSES {
            let curve = &curves[usize::from(is_popular(class))];
            let ratio = self.against(class, curve).rate(scale(&factors, class), CLASS_EVIDENCE);
            let hazards: [f64; BANDS] =
                std::array::from_fn(|band| self.tallies[class][band].rate(curve[band] * ratio, CLASS_EVIDENCE));
            Arc::make_mut(&mut self.levels.0)[class] = hit_densities(&hazards).map(|density| density as f32);
            chances.push((0..=band(horizon)).map(|band| hazards[band] * width(band)).sum::<f64>());
        }
        let mut order: Vec<_> = (0..CLASSES).collect();
        order.sort_by(|&a, &b| chances[b].total_cmp(&chances[a]));
        let all = self.offered.iter().sum::<f64>().max(1.0);
        let standings = Arc::make_mut(&mut self.standings.0);
        let mut ahead = 0.0;
        for class in order {
            standings[class] = (ahead / all, self.offered[class] / all);
            ahead += self.offered[class];
            self.offered[class] *= keep;
        }
        for cell in self.tallies.iter_mut().flatten() {
            *cell = Tally { reuses: cell.reuses * keep, exposure: cell.exposure * keep };
        }
    }

    fn fit_curves(&self, factors: &Factors) -> Curves {
        let mut sums = [[Tally::default(); BANDS]; 2];
        for (class, cells) in self.tallies.iter().enumerate() {
            let scale = scale(factors, class);
            for (sum, cell) in sums[usize::from(is_popular(class))].iter_mut().zip(cells) {
                sum.add(cell.reuses, cell.exposure * scale);
            }
        }
        sums.map(|sums| {
            let mut hazard = 0.015;
            sums.map(|sum| {
                hazard = sum.rate(hazard * FADE, BAND_EVIDENCE);
                hazard
            })
        })
    }

    /// Fits one feature at a time, holding the others. Popular blocks would drown out the rest, so they stay out.
    fn fit_factors(&self, curves: &Curves, factors: &mut Factors) {
        let ordinary = (0..CLASSES).filter(|&class| !is_popular(class));
        let totals: Vec<_> = ordinary.map(|class| (class, self.against(class, &curves[0]))).collect();
        for feature in 0..factors.len() {
            let mut sums = [Tally::default(); 8];
            for &(class, total) in &totals {
                let value = features(class)[feature];
                sums[value].add(total.reuses, total.exposure * scale(factors, class) / factors[feature][value]);
            }
            factors[feature] = std::array::from_fn(|value| sums[value].rate(guess(feature, value), FEATURE_EVIDENCE));
        }
    }

    /// A class's reuses, and as exposure the number that these hazards predict.
    fn against(&self, class: usize, hazards: &[f64; BANDS]) -> Tally {
        let mut total = Tally::default();
        for (cell, hazard) in self.tallies[class].iter().zip(hazards) {
            total.add(cell.reuses, cell.exposure * hazard);
        }
        total
    }
}

fn is_popular(class: usize) -> bool {
    features(class)[0] == POPULAR
}

fn scale(factors: &Factors, class: usize) -> f64 {
    factors.iter().zip(features(class)).map(|(factors, value)| factors[value]).product()
}

/// A factor before any evidence: more uses are better, more growth is worse, and a last block is much worse.
fn guess(feature: usize, value: usize) -> f64 {
    const BY_GROWTH: [f64; 8] = [1.0, 0.62, 0.45, 0.21, 0.18, 0.15, 0.15, 0.15];
    [1.0 + value as f64, BY_GROWTH[value], 1.0, 1.0 / (1.0 + 9.0 * value as f64)][feature]
}

/// For each band, the most hits per tick of keeping that any choice of when to give up can earn (the Gittins index).
/// It looks ahead, since a conversation is seldom resumed at once: its user is still reading.
fn hit_densities(hazards: &[f64; BANDS]) -> [f64; BANDS] {
    let mut densities = [0.0; BANDS];
    // Stretches of later bands, nearest on top and densest: the chance of a hit in each, and the ticks spent in it.
    let mut stretches: Vec<(f64, f64)> = Vec::with_capacity(BANDS);
    for band in (0..BANDS).rev() {
        let expected = hazards[band] * width(band);
        let mut hits = (expected / (1.0 + expected / 2.0)).min(1.0);
        let mut ticks = hits / hazards[band];
        while let Some((later_hits, later_ticks)) = stretches.pop_if(|later| later.0 * ticks > hits * later.1) {
            ticks += (1.0 - hits) * later_ticks;
            hits += (1.0 - hits) * later_hits;
        }
        densities[band] = hits / ticks;
        stretches.push((hits, ticks));
    }
    densities
}

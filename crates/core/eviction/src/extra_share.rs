//! How much of a full cache extra copies may take from its objects.
//!
//! The blocks that were evicted last are those that a slightly larger cache would still hold. So the misses on them show what
//! each further part of the space is worth, and extras get as much as costs [`MOST_LOST`] of the hits. See journal/extra-copies.md.

/// The estimate errs low, by up to half in a small cache.
const MOST_LOST: f64 = 0.0075;
/// A step is a hundredth of the objects, and a quarter of the objects is a fifth of the space.
const STEPS: usize = 25;
/// What has been seen counts half once this part of the cache has been evicted since.
const HALF_LIFE: f64 = 0.25;
/// With few samples, no miss proves little. So this many are assumed.
const DOUBT: f64 = 2.0;

#[derive(Default)]
pub struct ExtraShare {
    hits: f64,
    /// The missed blocks, by how much of the cache had been evicted after them.
    lost: [f64; STEPS],
    /// How much has been evicted in all, in caches.
    turnover: f64,
    last_decay: f64,
}

impl ExtraShare {
    pub fn hit(&mut self, blocks: u64) {
        self.hits += blocks as f64;
    }

    /// Notes the eviction of this part of the cache. Gives the turnover so far, to be passed to [`Self::missed`].
    pub fn evicted(&mut self, part: f64) -> f64 {
        self.turnover += part;
        if self.turnover - self.last_decay >= HALF_LIFE / 8.0 {
            let kept = 0.5f64.powf((self.turnover - self.last_decay) / HALF_LIFE);
            self.lost.iter_mut().chain([&mut self.hits]).for_each(|count| *count *= kept);
            self.last_decay = self.turnover;
        }
        self.turnover
    }

    /// A sampled block has missed. It stands for so many.
    pub fn missed(&mut self, evicted_at: f64, blocks: u64) {
        if let Some(lost) = self.lost.get_mut(((self.turnover - evicted_at) * 100.0) as usize) {
            *lost += blocks as f64;
        }
    }

    /// A part of the space, from 0 to a fifth. One sampled block stands for `weight` blocks.
    pub fn get(&self, weight: u64) -> f64 {
        let mut left = self.hits * MOST_LOST - DOUBT * weight as f64;
        // A step is known only once evicted blocks have been that far back for a while. Until then one more miss is assumed, so
        // a cache that is read often keeps its extras as it first fills, and finds out what they cost.
        let known = (self.turnover * 100.0 / 2.0) as usize;
        let costs = self.lost.iter().enumerate().map(|(step, lost)| lost + f64::from(step >= known) * weight as f64);
        let steps = costs.take_while(|cost| (left -= cost, left >= 0.0).1).count() as f64;
        steps / (100.0 + steps)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each further hundredth of the cache would hit `per_step` blocks for each 100,000 hits.
    fn run(share: &mut ExtraShare, hundredths: u32, per_step: u64) -> f64 {
        for _ in 0..hundredths {
            let now = share.evicted(0.01);
            share.hit(100_000);
            (0..100).for_each(|step| share.missed(now - (f64::from(step) + 0.5) / 100.0, per_step));
        }
        share.get(1)
    }

    #[test]
    fn the_share_follows_what_the_space_would_hit() {
        let mut share = ExtraShare::default();
        share.hit(300);
        assert_eq!(share.get(1), 0.0, "nothing is known yet");
        assert_eq!(run(&mut share, 1, 0), 0.2, "many hits, and no miss so far");
        assert_eq!(run(&mut share, 100, 10), 0.2);
        assert_eq!(run(&mut share, 200, 1000), 0.0);
        assert!((0.06..0.07).contains(&run(&mut share, 300, 100)));
    }
}

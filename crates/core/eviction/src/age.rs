//! The policy's own clock, which counts events: each block offered, and each chain read.
//!
//! Counting traffic, not seconds, makes an idle night cost nothing, and a replay give the same result at any speed.
//! Invariant: ticks wrap, so they are only ever subtracted from the present.

/// Ages are held at this, so that a wrapped clock does not make an old block young.
pub const MAX_AGE: u32 = 1 << 31;
/// Two bands for each doubling of age.
pub const BANDS: usize = 64;

/// A cache takes one more event to a tick for each so many records. So at any size, it has turned over about a hundred times
/// before an age reaches [`MAX_AGE`].
const RECORDS_PER_EVENT_OF_TICK: usize = 1 << 23;

#[derive(Default)]
pub struct Clock {
    pub tick: u32,
    /// It wraps too.
    pub events: u32,
    events_in_tick: usize,
}

impl Clock {
    /// Counts an event in a cache of this many records.
    pub fn advance(&mut self, records: usize) {
        self.events = self.events.wrapping_add(1);
        self.events_in_tick += 1;
        if self.events_in_tick >= events_per_tick(records) {
            (self.tick, self.events_in_tick) = (self.tick.wrapping_add(1), 0);
        }
    }
}

pub fn events_per_tick(records: usize) -> usize {
    1 + records / RECORDS_PER_EVENT_OF_TICK
}

pub fn band(age: u32) -> usize {
    if age < 2 {
        return age as usize;
    }
    let octave = age.ilog2();
    (2 * octave + (age >> (octave - 1) & 1)) as usize
}

/// How many ages a band holds.
pub fn width(band: usize) -> f64 {
    f64::from(1u32 << (band / 2).saturating_sub(1))
}

/// From 0 at the first age of a band, toward 1 at its last.
pub fn through_band(age: u32) -> f32 {
    let width = 1u32 << (band(age) / 2).saturating_sub(1);
    (age & (width - 1)) as f32 / width as f32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cache_of_any_size_turns_over_many_times_before_ages_are_held() {
        const EVENTS: u32 = 1_000_000;
        for records in [1000, 60_000_000, 600_000_000, 2_000_000_000] {
            let mut clock = Clock::default();
            (0..EVENTS).for_each(|_| clock.advance(records));
            // A save and a read for each record.
            let turnover = 2.0 * records as f64 * f64::from(clock.tick) / f64::from(EVENTS);
            assert!((2000.0..f64::from(MAX_AGE / 100)).contains(&turnover), "{turnover} ticks for {records}");
        }
    }

    #[test]
    fn bands_tile_all_ages() {
        let mut start = 0.0;
        for index in 0..BANDS {
            assert_eq!(band(start as u32), index);
            start += width(index);
            assert_eq!(band((start - 1.0) as u32), index);
        }
        assert_eq!(start, 2f64.powi(32));
    }
}

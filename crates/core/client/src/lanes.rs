//! Finds out whether more lanes would move more bytes in one direction.
//!
//! A bond, a cloud or a long path caps each flow below the link's speed. From one flow that looks just like a full link, so the
//! only way to tell is a **trial**: for a moment every session takes more lanes, and keeps them only if the client as a whole then
//! moves clearly more than it ever did without them. On a full link it can't, however much of that link other clients give up.
//! Needless flows overflow a link's queue, so each trial that fails makes the next wait longer.

use std::{mem, time::Duration};

use kvkeep_protocol::{Time, probe};

/// A sample has at least so many bytes, and so much time in which large transfers ran. Their bytes count only as they end.
const SAMPLE_BYTES: u64 = 32 << 20;
const SAMPLE_TIME: Duration = Duration::from_millis(200);
/// In samples. After the longest, all that was learnt is forgotten, since the network may have changed.
const FIRST_PAUSE: u32 = 4;
const LONGEST_PAUSE: u32 = 256;
/// A trial's first sample is spent on dials, and each of the others must show the gain.
const TRIAL_SAMPLES: u32 = 3;
const LEAST_GAIN: f64 = 1.25;
/// A trial begins only at this share of the best rate. Below it, something other than the flows is the limit.
const NEAR_BEST: f64 = 0.7;
/// A bond may put two or three flows on one of its links.
const FIRST_TRIAL_WIDTH: usize = 4;

#[derive(Clone, Copy)]
enum Stage {
    Watching { samples_left: u32 },
    Trying { samples_done: u32 },
}

pub(crate) struct Lanes {
    /// The width that trials have earned, and the most bytes a second that a sample at that width has shown.
    earned: usize,
    best: f64,
    /// The samples in a row whose bytes one of those lanes could have carried.
    light_samples: u32,
    most: usize,
    stage: Stage,
    pause: u32,
    running: usize,
    counted_to: Time,
    sample: (u64, Duration),
}

impl Lanes {
    pub fn new(most: usize) -> Self {
        let (stage, counted_to, sample) =
            (Stage::Watching { samples_left: FIRST_PAUSE }, Time::default(), Default::default());
        Self { earned: 1, best: 0.0, light_samples: 0, most, stage, pause: FIRST_PAUSE, running: 0, counted_to, sample }
    }

    /// The least that each node's session should have.
    pub fn width(&self) -> usize {
        match self.stage {
            Stage::Watching { .. } => self.earned,
            Stage::Trying { .. } => (2 * self.earned).max(FIRST_TRIAL_WIDTH).min(self.most),
        }
    }

    /// A large transfer has begun.
    pub fn begin(&mut self, now: Time) {
        if self.running == 0 {
            self.counted_to = now;
        }
        self.running += 1;
    }

    /// It has ended, and is known to have moved so many bytes.
    pub fn end(&mut self, now: Time, bytes: u64) {
        self.running -= 1;
        self.sample = (self.sample.0 + bytes, self.sample.1 + (now - mem::replace(&mut self.counted_to, now)));
        if self.sample.0 >= SAMPLE_BYTES && self.sample.1 >= SAMPLE_TIME {
            let (bytes, took) = mem::take(&mut self.sample);
            self.stage = self.after(bytes as f64 / took.as_secs_f64());
        }
    }

    fn after(&mut self, rate: f64) -> Stage {
        match self.stage {
            Stage::Watching { samples_left } => {
                self.best = self.best.max(rate);
                let is_light = self.earned > 1 && rate * self.earned as f64 <= self.best;
                self.light_samples = if is_light { self.light_samples + 1 } else { 0 };
                if self.light_samples >= FIRST_PAUSE {
                    self.forget()
                } else if samples_left > 1 {
                    Stage::Watching { samples_left: samples_left - 1 }
                } else if rate >= NEAR_BEST * self.best && self.earned < self.most {
                    probe::reached("client: tried more lanes");
                    Stage::Trying { samples_done: 0 }
                } else {
                    self.pause()
                }
            }
            Stage::Trying { samples_done: 1.. } if rate < LEAST_GAIN * self.best => self.pause(),
            Stage::Trying { samples_done } if samples_done + 1 < TRIAL_SAMPLES => {
                Stage::Trying { samples_done: samples_done + 1 }
            }
            Stage::Trying { .. } => {
                (self.earned, self.best, self.pause) = (self.width(), rate, FIRST_PAUSE);
                Stage::Watching { samples_left: 1 }
            }
        }
    }

    fn pause(&mut self) -> Stage {
        let samples_left = self.pause;
        self.pause *= 4;
        if samples_left > LONGEST_PAUSE { self.forget() } else { Stage::Watching { samples_left } }
    }

    fn forget(&mut self) -> Stage {
        (self.earned, self.best, self.light_samples, self.pause) = (1, 0.0, 0, FIRST_PAUSE);
        Stage::Watching { samples_left: FIRST_PAUSE }
    }
}

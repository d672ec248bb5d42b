//! What one drive's transfers have shown of the node: whether it has room, and if not, whether the drive is to blame.

use std::time::Duration;

use kvkeep_protocol::Time;

use super::{
    TARGET,
    flow::{Lesson, MIN_WINDOW, Pace},
    queue::Crowding,
};

/// For this long, one quick transfer shows that the slow peers are slow by themselves.
const QUICK_MEMORY: Duration = Duration::from_secs(1);

#[derive(Clone, Default)]
pub(super) struct Drive {
    /// Its I/Os wait for the device.
    pub is_behind: bool,
    last_behind: Option<Time>,
    /// When it was last seen to stand still.
    pub last_paused: Option<Time>,
    /// Those that are running or waiting.
    pub transfers: usize,
    /// The flows that have a transfer running, whether or not they have kept their turns.
    pub moving_flows: usize,
    /// When a fast peer last showed that the drive and the link had room, unless one has been late since.
    last_quick: Option<Time>,
    /// The highest rate of any peer that was not quick, in bytes a second, since there were last no transfers.
    best_slow_rate: f64,
}

impl Drive {
    pub fn set_behind(&mut self, now: Time, is_behind: bool) {
        if is_behind || self.is_behind {
            self.last_behind = Some(now);
        }
        self.is_behind = is_behind;
    }

    pub fn forget_rates_if_idle(&mut self) {
        if self.transfers == 0 {
            self.best_slow_rate = 0.0;
        }
    }

    pub fn had_room_since(&self, since: Time) -> bool {
        self.last_quick >= Some(since)
    }

    pub fn has_room(&self, now: Time) -> bool {
        self.last_quick.is_some_and(|at| now - at < QUICK_MEMORY)
    }

    /// Takes account of a transfer that has ended. Says whether it would have run faster with fewer peers beside it.
    pub fn learn(&mut self, now: Time, lesson: &Lesson) -> Crowding {
        let fills_a_window_in_time = lesson.rate * TARGET.as_secs_f64() >= MIN_WINDOW as f64;
        if !fills_a_window_in_time {
            self.best_slow_rate = self.best_slow_rate.max(lesson.rate);
        }
        // Among thousands on a full node, some transfer is always quick by chance. So only fast peers are asked.
        if lesson.was_fast && lesson.was_late {
            self.last_quick = None;
        } else if lesson.was_fast && fills_a_window_in_time {
            self.last_quick = Some(now);
        }

        // Peers that each have a slow link of their own run as fast in any company, and so earn more of it.
        let is_known_to_be_late = matches!(lesson.started_as, Pace::Doubted | Pace::Slow);
        let ran_at_its_best = is_known_to_be_late && lesson.rate >= self.best_slow_rate * 0.8;
        if lesson.was_late && !ran_at_its_best { self.crowding_since(lesson.started) } else { Crowding::None }
    }

    /// For a flow that has been slow since then. While nobody runs quickly, the node may be what is slow, and letting more
    /// in would make that worse.
    pub fn crowding_since(&self, since: Time) -> Crowding {
        if self.had_room_since(since) {
            Crowding::None
        } else if self.is_behind || self.last_behind >= Some(since) {
            Crowding::Drive
        } else {
            Crowding::DriveOrLink
        }
    }
}

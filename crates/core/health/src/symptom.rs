//! When a symptom counts, and when it is over.

use std::time::Duration;

use kvkeep_protocol::Time;

/// One pause or one lost packet shows in two seconds at most.
const SECONDS_TO_ACT: u32 = 3;
/// An operator hears only of what the remedy has not ended at once.
const SECONDS_TO_NAME: u32 = 5;
/// The remedy hides the symptom, so it outlasts it: by twice the seconds in which that showed, within these bounds.
const SHORTEST_MEMORY: Duration = Duration::from_secs(3);
const LONGEST_MEMORY: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Default)]
pub(crate) struct Symptom {
    /// In how many seconds it has shown since it was last over.
    seconds: u32,
    last_shown: Time,
}

impl Symptom {
    /// Call it once a second, or twice if the symptom should count twice as soon.
    pub fn note(&mut self, now: Time, shows: bool) {
        let memory = Duration::from_secs(2 * u64::from(self.seconds)).clamp(SHORTEST_MEMORY, LONGEST_MEMORY);
        if now - self.last_shown > memory {
            self.seconds = 0;
        }
        if shows {
            (self.seconds, self.last_shown) = (self.seconds.saturating_add(1), now);
        }
    }

    pub fn recurs(self) -> bool {
        self.seconds >= SECONDS_TO_ACT
    }

    pub fn lasts(self) -> bool {
        self.seconds >= SECONDS_TO_NAME
    }

    pub fn is_over(self) -> bool {
        self.seconds == 0
    }
}

#[test]
fn a_symptom_counts_once_it_recurs_and_is_remembered_longer_the_longer_it_lasted() {
    let seconds_of_remedy = |shows: fn(u64) -> bool| {
        let mut symptom = Symptom::default();
        let recurs = |&second: &u64| {
            symptom.note(Time(Duration::from_secs(second)), shows(second));
            symptom.recurs()
        };
        (0..200).filter(recurs).count()
    };
    assert_eq!(seconds_of_remedy(|second| second < 2), 0);
    assert_eq!(seconds_of_remedy(|second| second % 10 < 2), 0);
    assert_eq!(seconds_of_remedy(|second| second < 3), 1 + 6);
    assert_eq!(seconds_of_remedy(|second| second < 100), 98 + 30);
}

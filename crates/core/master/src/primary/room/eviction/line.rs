//! Puts that go one at a time, in the order that they first asked.
//!
//! A place is kept for half of the time that its put had left. Otherwise, under overload, each turn would go to a put that is
//! about to time out, or has.

use std::time::Duration;

use kvkeep_catalog::Name;
use kvkeep_protocol::Time;

use super::CLAIM_LIFETIME;

/// Further puts wait with no place.
const MAX_PLACES: usize = 256;

struct Place {
    name: Name,
    last_asked: Time,
    until: Time,
}

#[derive(Default)]
pub(super) struct Line(Vec<Place>);

impl Line {
    /// Takes or renews the put's place, and says whether that is the first.
    pub fn is_next(&mut self, now: Time, name: Name, time_left: Duration) -> bool {
        self.0.retain(|place| now < place.until.min(place.last_asked + CLAIM_LIFETIME));
        if let Some(place) = self.0.iter_mut().find(|place| place.name == name) {
            place.last_asked = now;
        } else if self.0.len() < MAX_PLACES {
            self.0.push(Place { name, last_asked: now, until: now + time_left / 2 });
        }
        self.0[0].name == name
    }

    pub fn leave(&mut self, name: Name) {
        self.0.retain(|place| place.name != name);
    }
}

//! The oracle's account of renewals. Each may lengthen only a time to live that its writer made renewable, to no more than that
//! time from now, before it has ended, and for all copies alike.

use kvkeep_catalog::{Command, Name, ObjectCommand};

use super::{Oracle, Promise};

impl Oracle {
    /// When each copy of the objects that this command would renew expires.
    pub(super) fn expiries(&self, command: &Command) -> Vec<(Name, Vec<u32>)> {
        let &Command::Object(ObjectCommand::Renew { tenant, ref objects }) = command else { return Vec::new() };
        let of =
            |name| self.catalog.copies(name).map(|slot| self.catalog.record(slot).terms().expires_unix_s).collect();
        objects.iter().map(|&(key, _)| Name { tenant, key }).map(|name| (name, of(name))).collect()
    }

    pub(super) fn check_renewals(&mut self, command: &Command, before: Vec<(Name, Vec<u32>)>) {
        let now_s = self.catalog.clock_unix_s();
        for ((name, before), (_, after)) in before.into_iter().zip(self.expiries(command)).filter(|(a, b)| a != b) {
            let object = self.catalog.holder(name).expect("a renewal removes nothing").object;
            let ttl = self.runs[&object][0].renews_for.get();
            // One second is for the part of this one that has passed, and one for a keep that is as long as the time to live.
            let is_allowed = ttl.is_some_and(|ttl| after[0] <= now_s.saturating_add(ttl.as_secs() as u32 + 2));
            let is_sound = now_s < before[0] && before[0] < after[0] && after.iter().all(|&it| it == after[0]);
            self.require(is_allowed && is_sound, Promise::Erased, || {
                format!(
                    "at {now_s}, {name:?} was renewed from {before:?} to {after:?}, where its writer allowed {ttl:?}"
                )
            });
        }
    }
}

//! Removes that are in the log. Of those that name one object, only the first is told that it removed it.

use std::collections::BTreeSet;

use kvkeep_catalog::{Command, Name, ObjectCommand};
use kvkeep_protocol::{
    ObjectId,
    objects::{Removed, Reply},
};

use super::witnesses::{Answer, Witnesses};
use crate::{
    context::{Caller, Context},
    primary::barriers::Barriers,
};

#[derive(Default)]
pub(crate) struct Removals {
    /// Each with its object, if it is the first for one that the key held.
    in_log: Barriers<(Caller, Name, Option<ObjectId>)>,
    going: BTreeSet<(Name, ObjectId)>,
}

impl Removals {
    pub fn propose(&mut self, cx: &mut Context, caller: Caller, name: Name, object: ObjectId) {
        // A record that makes no hit goes too, or its object could return. But its key was a miss.
        let is_held =
            cx.catalog.copies(name).any(|slot| cx.catalog.record(slot).object == object && cx.catalog.is_live(slot));
        let is_first = is_held && self.going.insert((name, object));
        cx.out.propose(&Command::Object(ObjectCommand::Remove { name, object }));
        self.in_log.push(cx, (caller, name, is_first.then_some(object)));
    }

    pub fn passed(&mut self, cx: &mut Context, witnesses: &mut Witnesses, token: u64) {
        let Some((caller, name, removed)) = self.in_log.passed(token) else { return };
        let Some(object) = removed else { return tell_holder(cx, witnesses, caller, name) };
        self.going.remove(&(name, object));
        witnesses.hold(cx, caller, Answer::Removed(Removed::Done));
    }
}

/// Answers a remove that has removed nothing. This master must be known to have led since it came.
pub(crate) fn tell_holder(cx: &mut Context, witnesses: &mut Witnesses, caller: Caller, name: Name) {
    match cx.catalog.live_holder(name) {
        Some(record) => cx.out.reply(caller, Reply::Removed(Removed::Holds(record.object))),
        None => witnesses.hold_after_new_entry(cx, caller, Answer::Removed(Removed::Miss)),
    }
}

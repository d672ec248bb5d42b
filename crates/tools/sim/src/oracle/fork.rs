//! Judges hits after the masters have gone back in time. Their log can't be followed then, and any key may miss.
//!
//! A value must not return once a client was told that it is gone, or has read a later one. Silence is no excuse. The
//! only one is that each of its witnesses that the masters have heard has gone back in time too, and there is none once
//! anyone has been told that history is lost.

use std::collections::{BTreeMap, BTreeSet};

use kvkeep_catalog::{Call, CallOutcome, CallState, CopyName, Doubts, Name, Panel};
use kvkeep_protocol::{Address, Epoch, NamespaceId, ObjectId, TenantId, key_spaces::KeySpaceTag, probe};

use super::{DiskAccount, Moment, Oracle, Promise};

/// A point in the history from before the fork.
pub(super) type Point = (Epoch, u64);

#[derive(Default)]
pub(super) struct Witnesses {
    /// What each disk has said that it holds, or was granted with a write that it finished.
    marks: BTreeMap<NamespaceId, Point>,
    /// Every panel that has sat, oldest first.
    terms: Vec<Term>,
    forgotten: BTreeSet<NamespaceId>,
    /// The values that a client has been told are gone: when it was told.
    retired: BTreeMap<(Name, ObjectId), Moment>,
    /// The disks at whose address another has been mounted.
    displaced: BTreeSet<NamespaceId>,
    /// Witnesses whose seats were given up without them. They count as having stored that, and as rolled back if they return.
    written_off: BTreeSet<NamespaceId>,
    /// The epochs in which an operator has given up hidden objects.
    dropped_in: Vec<Epoch>,
    fork: Option<Fork>,
}

struct Term {
    panel: Panel,
    seated_at: Point,
    replaced_at: Option<Point>,
    retired: Option<Moment>,
}

#[derive(Default)]
struct Fork {
    /// The earliest mark that each disk has since shown.
    shown: BTreeMap<NamespaceId, Option<Point>>,
    /// The disks whose mounts have since been accepted.
    accepted: BTreeSet<NamespaceId>,
    /// Those that went back as copies of their files. They can tell, so they excuse nothing.
    copied: BTreeSet<NamespaceId>,
    /// When each owner's disk was first told that history is lost.
    alarms: BTreeMap<Option<TenantId>, Moment>,
    /// Every master is on a folder from before the first node, or from while every node was forgotten.
    names_no_witnesses: bool,
}

fn is_spoiled(disks: &BTreeMap<NamespaceId, DiskAccount>, disk: NamespaceId) -> bool {
    disks.get(&disk).is_some_and(|it| it.cloned || it.damaged != Moment::default())
}

impl Oracle {
    pub fn witnessed(&mut self, disk: NamespaceId, point: Point) {
        if self.catalog.namespace_number(disk).is_some() && self.witnesses.fork.is_none() {
            let latest = self.witnesses.marks.entry(disk).or_insert(point);
            *latest = point.max(*latest);
        }
    }

    /// A disk shows its mark in a mount.
    pub fn check_mark(&mut self, disk: NamespaceId, shown: Option<Point>) {
        if let Some(fork) = &mut self.witnesses.fork {
            let earliest = fork.shown.entry(disk).or_insert(shown);
            *earliest = shown.min(*earliest);
        }
        let Some(&promised) = self.witnesses.marks.get(&disk).filter(|&&point| shown < Some(point)) else { return };
        let has_cause = is_spoiled(&self.disks, disk) || self.witnesses.written_off.contains(&disk);
        self.require(has_cause, Promise::OneHistory, || format!("{disk} had stored {promised:?}, and shows {shown:?}"));
    }

    pub fn put_back_as_file(&mut self, disk: NamespaceId) {
        self.swapped(disk);
        self.witnesses.fork.iter_mut().for_each(|fork| _ = fork.copied.insert(disk));
    }

    pub fn accepted(&mut self, disk: NamespaceId) {
        self.witnesses.fork.iter_mut().for_each(|fork| _ = fork.accepted.insert(disk));
    }

    /// The point of the entry that is being applied.
    fn point(&self) -> Point {
        (self.catalog.epoch(), *self.log.last_key_value().expect("an entry is being applied").0)
    }

    pub(super) fn note_seats(&mut self, panel: &Panel) {
        let is_lent = |&disk: &NamespaceId| self.catalog.kept_disk(disk).is_some_and(|it| it.owner.is_some());
        self.require(!panel.disks.iter().any(is_lent), Promise::OneHistory, || format!("{panel:?} has a lent disk"));
        let is_in_doubt = self.catalog.doubts().unwitnessed_doubt.is_some();
        self.require(!is_in_doubt, Promise::OneHistory, || "restarted masters seated a panel".into());
        let (seated_at, terms) = (self.point(), &mut self.witnesses.terms);
        terms.iter_mut().for_each(|term| _ = term.replaced_at.get_or_insert(seated_at));
        terms.push(Term { panel: panel.clone(), seated_at, replaced_at: None, retired: None });
    }

    pub(super) fn check_save_has_witnesses(&mut self) {
        let has_panel = self.catalog.doubts().seats.is_some();
        self.require(has_panel, Promise::OneHistory, || "a value was saved while no witness sat".into());
    }

    pub(super) fn note_forgotten(&mut self, disk: NamespaceId) {
        self.witnesses.forgotten.insert(disk);
    }

    pub fn may_drop_hidden(&mut self, epoch: Epoch) {
        self.witnesses.dropped_in.push(epoch);
    }

    /// Vacant seats excuse much, so each must be a forgotten disk's.
    fn check_vacancies(&mut self, panel: &Panel) {
        let Witnesses { terms, forgotten, .. } = &self.witnesses;
        let explains = |term: &Term| {
            term.panel.size() == panel.size()
                && panel.disks.is_subset(&term.panel.disks)
                && term.panel.disks.difference(&panel.disks).all(|disk| forgotten.contains(disk))
        };
        let has_cause = panel.vacant == 0 || terms.iter().any(explains);
        self.require(has_cause, Promise::NoLoss, || format!("{panel:?} has a vacant seat, and no disk was forgotten"));
    }

    /// Whether so many of the call's witnesses have been forgotten that the rest can't end it.
    fn is_hopeless(&self, call: &Call) -> bool {
        !call.is_heard(|disk| !self.witnesses.forgotten.contains(&disk))
    }

    /// Only a forgotten disk's copies may go, and those that a roll call hides whose witnesses have been forgotten.
    pub(super) fn check_forgetting(&mut self, disk: NamespaceId, copies: &[CopyName]) {
        let Some(home) = self.catalog.kept_disk(disk).and(self.catalog.namespace_number(disk)) else { return };
        for call in self.catalog.doubts().calls.clone() {
            call.panels.iter().for_each(|panel| self.check_vacancies(panel));
        }
        let is_abandoned = |call: &&Call| call.state == CallState::Abandoned && self.is_hopeless(call);
        let through = self.catalog.doubts().calls.iter().filter(is_abandoned).map(Call::last_generation).max();
        let mut held = copies.iter().filter(|&&named| self.catalog.find_copy(home, named).is_some());
        let lost = held.find(|named| Some(named.copy.generation) > through);
        self.require(lost.is_none(), Promise::NoLoss, || format!("{lost:?} was forgotten, and its disk was not"));
    }

    pub(super) fn check_called(&mut self, through: Epoch, outcome: CallOutcome) {
        let Some(call) = self.catalog.doubts().calls.iter().find(|call| call.through == through) else { return };
        let is_emptied = || {
            let is_left = |disk, generation| self.catalog.kept_disk(disk).is_some() && call.is_about(generation);
            !self.copies.values().flatten().any(|(&(disk, copy), &kept)| kept && is_left(disk, copy.generation))
        };
        let (has_cause, promise) = match outcome {
            CallOutcome::Stalled => return,
            // A witness that shows lost history is heard with no fence.
            CallOutcome::Heard if self.catalog.doubts().lost.contains_key(&None) => {
                (call.is_heard(|_| true), Promise::RightBytes)
            }
            CallOutcome::Heard => (call.is_heard(|disk| self.has_been_fenced(disk)), Promise::RightBytes),
            CallOutcome::Vouched => (false, Promise::RightBytes),
            CallOutcome::Abandoned => (self.witnesses.dropped_in.iter().any(|&epoch| through < epoch), Promise::NoLoss),
            CallOutcome::Emptied => (is_emptied(), Promise::RightBytes),
        };
        self.require(has_cause, promise, || format!("the roll call through {through} was {outcome:?} without cause"));
    }

    pub(super) fn note_displaced(&mut self, by: NamespaceId, at: &Address) {
        let disks = self.catalog.namespaces().map(|(_, it)| &it.mounted);
        self.witnesses.displaced.extend(disks.filter(|it| it.id != by && it.disk.address == *at).map(|it| it.id));
    }

    /// A panel is about to leave. Where too few know of that, the rest must have been forgotten or replaced in place.
    pub(super) fn check_retirement(&mut self) {
        let now = self.moment();
        let replaced = self.witnesses.terms.iter_mut().filter(|term| term.replaced_at.is_some());
        let mut once_seated = BTreeSet::new();
        for term in replaced.filter(|term| term.retired.is_none()) {
            term.retired = Some(now);
            once_seated.extend(&term.panel.disks);
        }
        let Some((panel, since)) = self.catalog.doubts().seats.as_ref().and_then(|it| it.leaving.clone()) else {
            return;
        };
        self.check_vacancies(&panel);
        let point = (self.catalog.epoch(), since);
        let has_stored = |disk, point| self.witnesses.marks.get(&disk).is_some_and(|&stored| stored >= point);
        let knows = |disk| has_stored(disk, point);
        if panel.has_majority(knows) {
            return;
        }
        if self.catalog.doubts().unwitnessed_doubt.is_some() {
            return self.violate(Promise::OneHistory, format!("restarted masters gave up on {panel:?}"));
        }
        let is_gone = |disk| self.catalog.kept_disk(disk).is_none() || self.witnesses.displaced.contains(&disk);
        let has_vacated = |disk| !panel.disks.contains(&disk) && self.witnesses.forgotten.contains(&disk);
        let gone = once_seated.into_iter().filter(|&disk| !knows(disk) && (is_gone(disk) || has_vacated(disk)));
        let gone = BTreeSet::from_iter(gone);
        let is_agreed = panel.can_agree(|disk| knows(disk) || is_gone(disk));
        self.require(is_agreed, Promise::OneHistory, || format!("{panel:?} left, and too few of it know"));
        self.witnesses.marks.extend(gone.iter().map(|&disk| (disk, point)));
        self.witnesses.written_off.extend(gone);
    }

    /// A client has read this object, and so knows that the key's earlier ones are gone.
    pub(super) fn retire_before(&mut self, name: Name, object: ObjectId) {
        let now = self.moment();
        let earlier = self.tenures[&name].iter().rev().skip_while(|tenure| tenure.object != object).skip(1);
        for tenure in earlier.filter(|tenure| tenure.ended_at.is_some()) {
            if *self.witnesses.retired.entry((name, tenure.object)).or_insert(now) != now {
                break;
            }
        }
    }

    /// A client has been told that whatever these keys held before `before` is gone.
    pub fn retire(&mut self, is_named: impl Fn(Name) -> bool, before: Moment) {
        self.retire_in(None, is_named, before);
    }

    /// The same for the values of one key space, if one is given.
    pub fn retire_in(&mut self, tag: Option<KeySpaceTag>, is_named: impl Fn(Name) -> bool, before: Moment) {
        let now = self.moment();
        let named = self.tenures.iter().filter(|(name, _)| is_named(**name));
        let tenures = named.flat_map(|(&name, tenures)| tenures.iter().map(move |tenure| (name, tenure)));
        let tenures = tenures.filter(|(_, tenure)| tag.is_none() || self.runs[&tenure.object][0].key_space == tag);
        for (name, tenure) in tenures.filter(|(_, tenure)| tenure.from < before && tenure.ended_at.is_some()) {
            self.witnesses.retired.entry((name, tenure.object)).or_insert(now);
        }
    }

    pub fn fork(&mut self) {
        self.lose_history();
        self.fences.forget_grants();
        self.witnesses.fork = Some(Fork::default());
    }

    pub fn expect_no_witnesses(&mut self) {
        self.witnesses.fork.iter_mut().for_each(|fork| fork.names_no_witnesses = true);
    }

    /// A panel that sat now would let the masters confirm what their newer folders could never learn of.
    pub fn check_no_panel_sits(&mut self, primary: &Doubts) {
        let must_wait = self.witnesses.fork.as_ref().is_some_and(|fork| fork.names_no_witnesses);
        self.require(!must_wait || !primary.names_witnesses(), Promise::OneHistory, || {
            "masters on folders that named no node seated a panel".into()
        });
    }

    /// A cluster may end only if most masters' folders were harmed, or the masters restarted when no panel sat or after
    /// faults or an operator had taken too many of its disks. The nodes now have `files`.
    pub fn check_cause_to_give_up(&mut self, files: &BTreeSet<NamespaceId>) {
        let is_sound = |disk| files.contains(&disk) && !is_spoiled(&self.disks, disk);
        let doubts = self.catalog.doubts();
        if doubts.seats.is_none() {
            probe::reached("sim: a restart came before any witness sat");
        }
        let has_cause = self.is_blind() || doubts.unwitnessed_doubt.is_some() && !doubts.can_witness(is_sound);
        self.require(has_cause, Promise::NoLoss, || "an operator was told to give up a sound cluster".into());
    }

    pub fn is_forked(&self) -> bool {
        self.witnesses.fork.is_some()
    }

    pub fn told_of_lost_history(&mut self, owner: Option<TenantId>) {
        let now = self.moment();
        match &mut self.witnesses.fork {
            Some(fork) => _ = fork.alarms.entry(owner).or_insert(now),
            None => self.require(self.is_blind(), Promise::OneHistory, || "a false alarm of lost history".into()),
        }
    }

    /// A value's witnesses are the seated disks that stored a mark of its end, or of their own replacement before that.
    /// Some must have been heard, and every one of those must have shown less.
    fn have_witnesses_gone_back(&self, fork: &Fork, name: Name, object: ObjectId) -> bool {
        let Witnesses { marks, terms, .. } = &self.witnesses;
        let tenure = self.tenures[&name].iter().find(|tenure| tenure.object == object).expect("it was retired");
        let ended_at = tenure.ended_at.expect("it was retired");
        let its_terms = terms
            .iter()
            .filter(|term| term.seated_at <= ended_at && term.retired.is_none_or(|retired| retired > tenure.from));
        let mut has_one = false;
        for term in its_terms {
            let point = term.replaced_at.map_or(ended_at, |replaced_at| replaced_at.min(ended_at));
            let has_stored = |disk| marks.get(&disk) >= Some(&point);
            for disk in term.panel.disks.iter().filter(|&&disk| has_stored(disk)) {
                let shown = fork.shown.get(disk).filter(|_| fork.accepted.contains(disk));
                if shown.is_some_and(|&shown| shown >= Some(ended_at)) {
                    return false;
                }
                has_one |= shown.is_some_and(|&shown| shown < Some(point)) && !fork.copied.contains(disk);
            }
        }
        has_one
    }

    pub(super) fn check_hit_after_fork(&mut self, name: Name, began: Moment, object: Option<ObjectId>) {
        let Witnesses { retired, fork, .. } = &self.witnesses;
        let fork = fork.as_ref().expect("there is one");
        if object.and_then(|object| retired.get(&(name, object))).is_none_or(|told| *told >= began) {
            return;
        }
        let speaks_for_tenant = |owner: &Option<TenantId>| owner.is_none_or(|owner| owner == name.tenant);
        let is_known_lost = fork.alarms.iter().any(|(owner, told)| speaks_for_tenant(owner) && *told < began);
        if !is_known_lost && object.is_some_and(|object| self.have_witnesses_gone_back(fork, name, object)) {
            return probe::reached("sim: a value returned, and a witness had gone back in time too");
        }
        self.violate(Promise::RightBytes, format!("{object:?} returned under {name:?}. Known lost: {is_known_lost}"));
    }
}

#[cfg(test)]
mod tests {
    use kvkeep_catalog::{
        Allocation, Cause, Command, DiskCommand, ObjectCommand, PolicyHint, Save, StorageOptions, TermCommand,
        WitnessCommand,
    };
    use kvkeep_protocol::{
        Extent, ExtentGeneration, Geometry, Identity, MountGeneration,
        mount::{CopyId, Disk},
    };

    use super::*;

    const GENERATION: ExtentGeneration = ExtentGeneration(1 << ExtentGeneration::COUNTER_BITS | 1);

    /// Disks 1 to 3 are the witnesses, and a roll call withholds an object on the first.
    fn in_doubt() -> Oracle {
        let mount = |number: u128| {
            let geometry = Geometry { data: Extent { offset: 4096, length: 1 << 20 }, max_extents: 100 };
            let host = number.to_string();
            let disk = Disk { address: host.as_str().into(), host, geometry, write_budget: None };
            Command::Disk(DiskCommand::Mount {
                namespace: number.into(),
                instance: number.into(),
                replaces: None,
                disk,
                owner: None,
            })
        };
        let (namespace, first) = (1.into(), MountGeneration(1));
        let extents = [Extent { offset: 4096, length: 4096 }].into_iter().collect();
        let save = Save {
            tenant: 0.into(),
            identity: Identity { key: 0.into(), object: 0.into(), size: 1 },
            run_keys: Vec::new(),
            replaces: Default::default(),
            places: vec![Allocation { namespace, mount: first, generation: GENERATION, extents }].into(),
            hint: PolicyHint::default(),
            terms: StorageOptions { expires_unix_s: 0, renews_for_s: 0, copies: 1, pinned: false },
        };
        let mut commands = vec![Command::Term(TermCommand::Promote { nonce: 7, at_least: Epoch(0) })];
        commands.extend((1..=3).map(mount));
        commands.extend([
            Command::Disk(DiskCommand::Reported { namespace, mount: first }),
            Command::Object(ObjectCommand::Save(save)),
        ]);
        let mut oracle = Oracle::new();
        for (index, command) in (1..).zip(commands) {
            oracle.catalog.apply(index, &command, &mut Vec::new());
        }
        apply(&mut oracle, Command::Witness(WitnessCommand::Seat(Panel::of((1..=3).map(NamespaceId::from)))));
        apply(&mut oracle, Command::Witness(WitnessCommand::Doubt { is_copied: false }));
        oracle
    }

    fn apply(oracle: &mut Oracle, command: Command) {
        let mut entry = Vec::new();
        command.append_to(&mut entry);
        oracle.applied(100 + oracle.log.len() as u64, &entry);
    }

    #[test]
    fn a_roll_call_gives_up_its_records_only_on_an_order_and_once_it_cannot_be_heard() {
        for (forgotten, is_ordered, may_go) in [(&[2][..], true, false), (&[2, 3], false, false), (&[2, 3], true, true)]
        {
            let mut oracle = in_doubt();
            for &number in forgotten {
                let namespace = u128::from(number).into();
                oracle.may_forget(namespace);
                apply(&mut oracle, Command::Disk(DiskCommand::Forget { namespace, mount: MountGeneration(number) }));
            }
            assert_eq!(oracle.violation, None);
            is_ordered.then(|| oracle.may_drop_hidden(Epoch(2)));
            let abandoned = WitnessCommand::Called { through: Epoch(1), outcome: CallOutcome::Abandoned };
            apply(&mut oracle, Command::Witness(abandoned));

            let name = Name { tenant: 0.into(), key: 0.into() };
            let copies = vec![CopyName { name, copy: CopyId { generation: GENERATION, object: 0.into() } }];
            apply(
                &mut oracle,
                Command::Object(ObjectCommand::Drop { namespace: 1.into(), cause: Cause::Forgotten, copies }),
            );
            assert_eq!(oracle.violation.is_none(), may_go, "{forgotten:?}");
        }
    }
}

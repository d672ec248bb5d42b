//! To and from the replicated log. Committed entries are applied here, in order, and the primary sees each change.

pub(crate) mod clock;
pub(crate) mod increments;
pub(crate) mod snapshot;
pub(crate) mod snapshotting;
pub(crate) mod tenants;
pub(crate) mod upgrade;

use std::{io, mem};

use kvkeep_catalog::{Catalog, Change, Command, ObjectCommand, PinCommand};
use kvkeep_consensus::{Bytes, Output};
use kvkeep_protocol::{Epoch, Time};

use crate::{Effect, Master, ToPeer, context::Context, primary::Primary, role::Role, secrets::derive};

/// About how many keys are read ahead for at once: enough to overlap their cache misses, and few enough to stay cached.
const PREFETCHED_KEYS: usize = 64;
/// Lookups get their turn after this much of the log: some 1,500 puts, or a few milliseconds.
const BYTES_PER_LOCK: usize = 256 << 10;

impl Master {
    /// Returns whether the log was given anything.
    pub(crate) fn feed_consensus(&mut self, now: Time) -> bool {
        let proposed = self.out.propose_entries(now, &mut self.consensus);
        let Role::Primary(primary) = &mut self.role else { return proposed };
        primary.reads.request_confirmation(&mut self.consensus) | proposed
    }

    pub(crate) fn drain_consensus(&mut self, now: Time, watch: &mut impl FnMut(u64, &[u8])) -> io::Result<()> {
        let (mut committed, mut committed_bytes) = (Vec::new(), 0);
        while let Some(output) = self.consensus.next_output() {
            let may_pass = matches!(output, Output::Send { .. } | Output::Store(_) | Output::Apply { .. });
            if !may_pass || committed_bytes >= BYTES_PER_LOCK {
                self.apply_entries(now, mem::take(&mut committed))?;
                committed_bytes = 0;
            }
            match output {
                Output::Send { to, message } => {
                    self.out.effects.push(Effect::SendToPeer { to, message: ToPeer::Consensus(message) })
                }
                Output::Store(batch) => self.out.effects.push(Effect::Store(batch)),
                Output::Transfer(job) => self.out.effects.push(Effect::Transfer(job.into())),
                Output::Apply { index, bytes } => {
                    watch(index, &bytes);
                    committed_bytes += bytes.len();
                    committed.push((index, bytes));
                }
                Output::Elected => self.promote(now, Epoch(0)),
                Output::Deposed => {
                    tracing::warn!("no longer the primary");
                    self.resign(now);
                    self.out.discard_entries();
                }
                Output::ReadsConfirmed { up_to } => {
                    self.status_reads.confirmed = up_to;
                    self.as_primary(now, |primary, cx| primary.confirmed(cx, up_to));
                }
                Output::TakeSnapshot(meta) => self.begin_snapshot(meta),
                Output::LoadSnapshot(meta) => {
                    self.deputies = Default::default();
                    self.begin_loading(meta);
                }
            }
        }
        self.apply_entries(now, committed)
    }

    /// Taking the lock waits for the slowest lookup under way, whose thread may have lost its core. So it is taken once
    /// for many entries. Once for each, a flood of lookups would keep this master from its peers until they replaced it.
    fn apply_entries(&mut self, now: Time, entries: Vec<(u64, Bytes)>) -> io::Result<()> {
        if entries.is_empty() {
            return Ok(());
        }
        let lookups = self.lookups.clone();
        let catalog = &mut *lookups.write();
        let applied = entries.iter().try_for_each(|(position, entry)| self.apply_entry(now, catalog, *position, entry));
        // A lookup must never see a new mount's records through the old mount's state.
        self.role.source().into_iter().for_each(|source| lookups.update_primary(source));
        applied
    }

    fn apply_entry(&mut self, now: Time, catalog: &mut Catalog, position: u64, entry: &[u8]) -> io::Result<()> {
        let mut commands = Command::read_entry(entry)?;
        let mut group = mem::take(&mut self.commands);
        loop {
            let mut weight = 0;
            while weight < PREFETCHED_KEYS
                && let Some(command) = commands.next()
            {
                group.push(command?);
                weight += group[group.len() - 1].weight();
            }
            if group.is_empty() {
                break;
            }
            self.apply_group(now, catalog, position, &group);
            group.clear();
        }
        self.commands = group;
        while let Some(moves) = catalog.compact() {
            self.ranking.moved(&moves);
            if let Role::Primary(primary) = &mut self.role {
                primary.moved(&moves);
            }
        }
        self.check_level(catalog)
    }

    fn apply_group(&mut self, now: Time, catalog: &mut Catalog, position: u64, group: &[Command]) {
        catalog.prefetch_for(group, &mut self.prefetch);
        match &self.role {
            Role::Primary(primary) => primary.prefetch_commands(group, &self.prefetch),
            _ => self.ranking.prefetch_told(catalog, group),
        }
        group.iter().for_each(|command| self.apply(now, catalog, position, command));
    }

    fn apply(&mut self, now: Time, catalog: &mut Catalog, position: u64, command: &Command) {
        // The primary noted each of these when it happened.
        if let (Command::Pin(news), Role::Standby | Role::Promoting { .. }) = (command, &self.role) {
            match *news {
                PinCommand::Used { tenant, ref chain } => self.ranking.told(catalog, tenant, chain),
                PinCommand::Led { lead, disk } => self.ranking.leads.note(now, lead, disk),
                _ => {}
            }
        }
        let mut changes = mem::take(&mut self.changes);
        catalog.apply(position, command, &mut changes);
        self.deputies.observe(catalog, position, command, &changes);
        for change in &changes {
            if let &Change::Inserted { slot, hint: Some(_) } = change {
                self.standing.saved(catalog, slot);
            }
            if let Change::Removed(removal) = change {
                self.out.count_drop(removal.cause, removal.record.blocks(), matches!(self.role, Role::Primary(_)));
                self.ranking.evicted.observe(now, catalog, removal);
            }
            if let (Change::AbsenceSet(_), &Command::Object(ObjectCommand::Drop { cause, .. })) = (change, command) {
                self.out.count_drop(cause, 0, matches!(self.role, Role::Primary(_)));
            }
            // The stored snapshot lacks what the new level adds to it, such as the records' parents.
            if matches!(change, Change::LevelRaised) && catalog.records() > 0 {
                self.consensus.snapshot_now();
            }
            self.ranking.observe(catalog, command, change);
            self.increments.observe(catalog, change);
            match (change, &mut self.role) {
                (&Change::Promoted { nonce }, &mut Role::Promoting { nonce: ours }) if nonce == ours => {
                    tracing::info!(epoch = %catalog.epoch(), "promoted to primary");
                    metrics::counter!("kvkeep_master_promotions_total").increment(1);
                    let secret = derive(&self.seed, &format!("nonce {nonce}"));
                    catalog.upgrade().into_iter().for_each(|it| self.out.propose(&Command::Witness(it)));
                    self.take_over_clock(now, catalog);
                    self.record_limit.start_from_what_is_there(&mut self.config, catalog);
                    self.ranking.leads.renew(now);
                    self.succession.promoted(self.time.latest_unix_s);
                    let Self { time, config, ranking, out, .. } = self;
                    let cx = &mut Context { now, unix_s: time.unix_s, time: *time, config, catalog, ranking, out };
                    self.role = Role::Primary(Box::new(Primary::new(cx, secret)));
                    self.news = true;
                }
                (&Change::Inserted { slot, .. }, Role::Primary(primary)) => primary.inserted(catalog, slot),
                (change, Role::Primary(primary)) => {
                    let Self { time, config, ranking, out, .. } = self;
                    primary.observe(
                        &mut Context { now, unix_s: time.unix_s, time: *time, config, catalog, ranking, out },
                        change,
                    );
                }
                _ => {}
            }
        }
        changes.clear();
        self.changes = changes;
    }
}

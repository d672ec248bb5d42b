//! To and from the replicated log. Committed entries are applied here, in order, and the primary sees each change.

use std::{io, mem};

use kvkeep_catalog::{Catalog, Change, Command};
use kvkeep_consensus::Output;
use kvkeep_protocol::{Epoch, Time};

use crate::{
    Effect, LoadJob, Master, PREFETCHED_KEYS, context::Context, lookups::Source, primary::Primary, role::Role,
    secrets::derive,
};

impl Master {
    /// Returns whether the log was given anything.
    pub(crate) fn feed_consensus(&mut self, now: Time) -> bool {
        let proposed = self.out.propose_entries(now, &mut self.consensus);
        let Role::Primary(primary) = &mut self.role else { return proposed };
        primary.reads.request_confirmation(&mut self.consensus) | proposed
    }

    pub(crate) fn drain_consensus(&mut self, now: Time, watch: &mut impl FnMut(u64, &[u8])) -> io::Result<()> {
        while let Some(output) = self.consensus.next_output() {
            match output {
                Output::Send { to, message } => self.out.effects.push(Effect::SendToPeer { to, message }),
                Output::Store(batch) => self.out.effects.push(Effect::Store(batch)),
                Output::Transfer(job) => self.out.effects.push(Effect::Transfer(job)),
                Output::Apply { index, bytes } => {
                    watch(index, &bytes);
                    self.apply_entry(now, index, &bytes)?;
                    self.compact();
                }
                Output::Elected => self.promote(now, Epoch(0)),
                Output::Deposed => {
                    tracing::warn!("no longer the primary");
                    self.resign(now);
                    self.out.discard_entries();
                }
                Output::ReadsConfirmed { up_to } => {
                    self.as_primary(now, |primary, cx| primary.confirmed(cx, up_to));
                }
                Output::TakeSnapshot(meta) => self.begin_snapshot(meta),
                Output::LoadSnapshot(meta) => self.out.effects.push(Effect::LoadSnapshot(LoadJob {
                    meta,
                    seed: self.seed,
                    run_all: self.config.run_all,
                })),
            }
        }
        Ok(())
    }

    fn compact(&mut self) {
        while let Some(moves) = { self.lookups.write().catalog.compact() } {
            self.ranking.moved(&moves);
            if let Role::Primary(primary) = &mut self.role {
                primary.moved(&moves);
            }
        }
    }

    fn apply_entry(&mut self, now: Time, position: u64, entry: &[u8]) -> io::Result<()> {
        let (mut group, mut weight) = (mem::take(&mut self.commands), 0);
        for command in Command::read_entry(entry)? {
            let command = command?;
            weight += command.weight();
            group.push(command);
            if weight >= PREFETCHED_KEYS {
                self.apply_group(now, position, &mut group);
                weight = 0;
            }
        }
        self.apply_group(now, position, &mut group);
        self.commands = group;
        Ok(())
    }

    fn apply_group(&mut self, now: Time, position: u64, commands: &mut Vec<Command>) {
        self.lookups.read().catalog.prefetch_for(commands, &mut self.prefetch);
        if let Role::Primary(primary) = &self.role {
            primary.prefetch(commands, &self.prefetch.leaving);
        }
        let lookups = self.lookups.clone();
        let applied = &mut *lookups.write();
        commands.iter().for_each(|command| self.apply(now, &mut applied.catalog, position, command));
        // A lookup must never see a new mount's records through the old mount's state.
        if let (Source::Primary { .. }, Some(source)) = (&applied.source, self.role.source()) {
            applied.source = source;
        }
        commands.clear();
    }

    fn apply(&mut self, now: Time, catalog: &mut Catalog, position: u64, command: &Command) {
        // The primary noted each use when it happened.
        if let (&Command::Used { tenant, ref chain, pin }, Role::Standby | Role::Promoting { .. }) =
            (command, &self.role)
        {
            self.ranking.told(now, catalog, tenant, chain, pin);
        }
        let mut changes = mem::take(&mut self.changes);
        catalog.apply(position, command, &mut changes);
        for change in &changes {
            if let Change::Removed(removal) = change {
                self.out.count_drop(removal.cause);
            }
            self.ranking.observe(now, catalog, change);
            match (change, &mut self.role) {
                (&Change::Promoted { nonce }, &mut Role::Promoting { nonce: ours }) if nonce == ours => {
                    tracing::info!(epoch = %catalog.epoch(), "promoted to primary");
                    metrics::counter!("kvkeep_master_promotions_total").increment(1);
                    let secret = derive(&self.seed, &format!("nonce {nonce}"));
                    self.role = Role::Primary(Box::new(Primary::new(now, catalog, secret)));
                    self.news = true;
                }
                (Change::Inserted { .. }, _) => {}
                (change, Role::Primary(primary)) => {
                    let Self { unix_s, config, ranking, out, .. } = self;
                    primary.observe(&mut Context { now, unix_s: *unix_s, config, catalog, ranking, out }, change);
                }
                _ => {}
            }
        }
        changes.clear();
        self.changes = changes;
    }
}

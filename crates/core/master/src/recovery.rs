//! Going on after lost history. Whatever ends an alarm first moves the epoch past the lost ones, so that the marks which
//! raised it never count again.

use std::mem;

use kvkeep_catalog::{Command, TermCommand, WitnessCommand};
use kvkeep_consensus::{Bytes, Refused};
use kvkeep_protocol::{
    ConnectionId, Epoch, NamespaceId, Principal, TenantId, Time,
    admin::{AdminReply, AdminRequest},
    probe,
};
use rand::Rng;

use crate::{Master, context::Caller, role::Role};

/// More failovers than a lost stretch of history is likely to hold.
const PURGE_LEAP: u32 = 1024;

fn entry(command: &Command) -> Bytes {
    let mut bytes = Vec::new();
    command.append_to(&mut bytes);
    bytes.into()
}

/// Adds what a leader logs with its election itself.
pub(crate) fn with_opening_entries(config: kvkeep_consensus::Config) -> kvkeep_consensus::Config {
    let lossless = |times: u32| {
        entry(&Command::Term(TermCommand::Forced { times, at_start: times.saturating_sub(1), without_loss: true }))
    };
    kvkeep_consensus::Config {
        doubt: Some(entry(&Command::Witness(WitnessCommand::Doubt))),
        lossless: Some(lossless),
        ..config
    }
}

impl Master {
    fn lost_epoch(&mut self, now: Time) -> Option<Epoch> {
        self.as_primary(now, |primary, cx| primary.lost_epoch(cx.catalog)).flatten()
    }

    pub(crate) fn heard_leaderless(&mut self, now: Time, link: ConnectionId, from: &Principal, disk: NamespaceId) {
        let catalog = self.lookups.read();
        let lender = catalog.namespace_number(disk).and_then(|number| catalog.namespace(number).mounted.owner);
        if *from == lender.map_or(Principal::Node, Principal::Tenant) {
            self.leaderless.heard(now, link, disk);
        }
    }

    /// With a majority of the masters within reach, the rest can elect no one. But they may have been recovered by
    /// themselves, and a node's word or a disk's mark is then the only sign of it.
    pub(crate) fn rule_out_rival(&self) -> Result<(), String> {
        if self.consensus.reaches_every_member() {
            return Ok(());
        }
        if self.consensus.cluster().is_none() {
            return Err(
                "the masters within reach are empty, and would make a new cluster that refuses every used disk".into(),
            );
        }
        let catalog = self.catalog();
        if let Role::Primary(primary) = &self.role {
            return primary.rule_out_rival(&catalog, self.time.unix_s);
        }
        let nodes = self.connections.iter().filter(|(_, peer)| **peer == Principal::Node).map(|(&node, _)| node);
        self.leaderless.rule_out_led_nodes(nodes)?;
        if self.consensus.reaches_a_majority() { Ok(()) } else { self.leaderless.rule_out_absent_disks(&catalog) }
    }

    /// With no rival, this log is no worse than a restored folder, so the roll call can judge it. One that names no
    /// witnesses would end that on silence.
    pub(crate) fn recover_witnessed(&mut self) -> Result<(), Refused> {
        self.rule_out_rival().map_err(Refused::Invalid)?;
        if self.catalog().doubts().seats.is_empty() {
            return self.consensus.force_recovery();
        }
        if !self.consensus.reaches_a_majority() {
            probe::reached("master: left a minority's recovery to the witnesses");
        }
        self.consensus.force_witnessed_recovery()
    }

    /// On a primary. The promotion finds the count of forced recoveries raised, and forgets every disk.
    pub(crate) fn accept_loss(&mut self, now: Time) -> Result<(), Refused> {
        let has_diverged = self.consensus.status().problems.iter().any(|problem| problem.kind == "master_diverged");
        let Some(lost) = self.lost_epoch(now).or(has_diverged.then_some(Epoch(0))) else { return Ok(()) };
        self.consensus.accept_loss()?;
        let nonce = self.out.rng.random();
        self.out.propose(&Command::Term(TermCommand::Promote { nonce, at_least: lost }));
        self.promote(now, Epoch(0));
        Ok(())
    }

    /// Whether the purge waits for a promotion, which this begins. A lent disk's mark from an epoch before its tenant's
    /// last purge proves nothing, and the tenant's disks that are away may have seen later epochs than those that are here.
    pub(crate) fn leaps_for_purge(&mut self, now: Time, caller: Caller, tenant: TenantId) -> bool {
        let is_alarmed = self.catalog().doubts().lost.contains_key(&Some(tenant));
        let Some(lost) = self.lost_epoch(now).filter(|_| is_alarmed) else { return false };
        self.promote(now, Epoch(lost.0.saturating_add(PURGE_LEAP)));
        self.purges_after_leap.push((caller, tenant));
        true
    }

    pub(crate) fn purge_after_leap(&mut self, now: Time) {
        if matches!(self.role, Role::Promoting { .. }) {
            return;
        }
        for (caller, tenant) in mem::take(&mut self.purges_after_leap) {
            if self.as_primary(now, |primary, cx| primary.admin(cx, caller, AdminRequest::Purge(tenant))).is_none() {
                self.out.answer(caller, AdminReply::NotPrimary);
            }
        }
    }

    /// Each of two clusters may have saved or removed any key, so nothing more is served until an operator goes on.
    pub(crate) fn watch_for_a_rival(&mut self) {
        let Role::Primary(primary) = &self.role else { return };
        if primary.hears_an_open_disk() {
            self.consensus.began_to_serve();
        } else {
            self.consensus.ceased_to_serve();
        }
        if self.consensus.has_met_a_rival() && !self.catalog().doubts().lost.contains_key(&None) {
            self.out.propose(&Command::Witness(WitnessCommand::HistoryLost { owner: None, witness: RIVAL }));
        }
    }
}

/// Stands for the disk in an alarm that a master raised.
pub(crate) const RIVAL: NamespaceId = NamespaceId([0; 16]);

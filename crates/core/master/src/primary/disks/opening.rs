//! The road out of quarantine, once a node has answered its fence: report, merge, adopt, release, drop, rebuild, open. A
//! promotion and a remount both take it, and a promotion skips only a report that the log already holds.
//!
//! Invariant: a report is logged only after its node has dropped every reported copy that has no record. Such an index
//! entry may have outlived a crash, and cover the bytes of a later write. The eraser would pass over those.

mod adopting;

use std::{collections::BTreeMap, mem};

use kvkeep_catalog::{Absence, Cause, Command, CopyName, DiskCommand, Mounted, NamespaceNumber, ObjectCommand};
use kvkeep_namespace::{Namespaces, Opening, Rebuilt};
use kvkeep_protocol::{
    ConnectionId, ExtentGeneration, Generations, Time,
    admin::{NamespaceState, Problem},
    data::GrantKey,
    limits::LEASE,
    mount::{Described, MountRefusal, NodeOrder, Restored},
    probe,
};
use rand::Rng;

use self::adopting::Adopting;
use super::{damage, mounts::is_behind_by_report};
use crate::{
    context::Context,
    job::{JobId, Merge, Merged, Report, Work},
    primary::sweeps::Sweeps,
};

/// Reports being received or merged at once: 130 MB at 100,000 copies each.
const CONCURRENT_REPORTS: usize = 128;
/// Each has one page of at most 320 KiB in flight, and the node's heartbeats wait behind those.
const REPORTS_PER_LINK: usize = 2;

enum Stage {
    Queued,
    /// With where the page that was asked for begins.
    Receiving(ConnectionId, u64, Report),
    Merging(JobId),
    /// The ranges whose digests differed, with the token of the page that was asked for. Then it merges again.
    Listing(ConnectionId, u64, Box<Merge>),
    /// With the records that the report lacks.
    Adopting(Adopting, Vec<CopyName>),
    Releasing(Releasing),
    /// Until the records that it hides or drops, and then `Reported`, are in the log.
    Dropping,
}

/// A merged report whose node has yet to drop the copies that have no record.
struct Releasing {
    /// The ping behind the last page of releases.
    ping: u64,
    unreleased: Vec<ExtentGeneration>,
    /// The records that the report lacks.
    missing: Vec<CopyName>,
}

/// The namespaces that are between their fence and their rebuild.
#[derive(Default)]
pub(crate) struct Openings {
    stages: BTreeMap<NamespaceNumber, Stage>,
    /// Those whose nodes could not read all of the index for their reports.
    partly_read: BTreeMap<NamespaceNumber, Option<Restored>>,
    /// A queued report may have become admissible.
    changed: bool,
}

impl Openings {
    pub fn fenced(&mut self, cx: &mut Context, namespaces: &mut Namespaces, number: NamespaceNumber, key: GrantKey) {
        if namespaces[number].serving().is_some() {
            order_open(cx, namespaces, number);
        } else if let Some(Stage::Adopting(adopting, _)) = self.stages.get_mut(&number) {
            adopting.ask(cx, namespaces, number);
        } else if let Some(Stage::Merging(_) | Stage::Dropping) = self.stages.get(&number) {
            // The fence was sent again because the node has reconnected, and its report is already here.
        } else if cx.catalog.namespace(number).mounted.reported {
            rebuild(cx, namespaces, number, key);
        } else {
            self.set(number, Stage::Queued);
        }
    }

    fn set(&mut self, number: NamespaceNumber, stage: Stage) {
        self.stages.insert(number, stage);
        self.changed = true;
    }

    /// The namespace has been mounted again, has gone dormant or is gone.
    pub fn abandon(&mut self, number: NamespaceNumber) {
        self.changed |= self.stages.remove(&number).is_some();
        self.partly_read.remove(&number);
    }

    pub fn index_unreadable(
        &mut self,
        cx: &mut Context,
        namespaces: &Namespaces,
        link: ConnectionId,
        number: NamespaceNumber,
        restored: Option<Restored>,
    ) {
        let &Mounted { id, mount, owner, .. } = &cx.catalog.namespace(number).mounted;
        // The file may be a snapshot from before an object was moved to another disk.
        let mut away = cx.catalog.namespaces().filter(|&(other, it)| {
            let is_served = namespaces[other].serving().is_some() && !namespaces[other].silent;
            !is_served && it.usage.records > 0 && (it.mounted.owner.is_none() || it.mounted.owner == owner)
        });
        if namespaces[number].serving().is_none() {
            self.partly_read.insert(number, restored);
        } else if cx.catalog.count_absent(id, Absence::Unreadable) == 0 && away.next().is_none() {
            cx.out.order(link, id, NodeOrder::ClearUnread { mount });
        }
    }

    /// Call once a round, since a node may have gone silent or come back.
    pub fn review(&mut self) {
        self.changed = true;
    }

    pub fn admit_reports(&mut self, cx: &mut Context, namespaces: &Namespaces) {
        if !mem::take(&mut self.changed) {
            return;
        }
        // One that went silent mid-report gives up its turn.
        let link_of = |number: &NamespaceNumber| namespaces[*number].link.filter(|_| !namespaces[*number].silent);
        let (mut active, mut links) = (0, Vec::new());
        for (number, stage) in &self.stages {
            match *stage {
                Stage::Receiving(link, ..) | Stage::Listing(link, ..) if link_of(number) == Some(link) => {
                    links.push(link)
                }
                Stage::Merging(_) => active += 1,
                _ => {}
            }
        }
        for (number, stage) in &mut self.stages {
            if let (Stage::Queued, Some(link)) = (&stage, link_of(number))
                && active + links.len() < CONCURRENT_REPORTS
                && links.iter().filter(|&&busy| busy == link).count() < REPORTS_PER_LINK
            {
                *stage = Stage::Receiving(link, 0, Report::default());
                links.push(link);
                let &Mounted { id, mount, .. } = &cx.catalog.namespace(*number).mounted;
                cx.out.order(link, id, NodeOrder::SendReport { mount, from: 0, page: cx.config.report_page });
            }
        }
    }

    /// `add` takes in the page, and says whether it is valid.
    pub fn page(
        &mut self,
        cx: &mut Context,
        namespaces: &mut Namespaces,
        sender: ConnectionId,
        number: NamespaceNumber,
        (from, next): (u64, Option<u64>),
        add: impl FnOnce(&mut Report) -> bool,
    ) {
        let Some(Stage::Receiving(link, asked, report)) = self.stages.get_mut(&number) else { return };
        let &Mounted { id, mount, .. } = &cx.catalog.namespace(number).mounted;
        if *link != sender {
            return probe::reached("master: ignored an earlier instance's message");
        } else if from != *asked {
            return probe::reached("master: ignored a page of an earlier report");
        }
        if !add(report) {
            self.abandon(number);
            cx.out.order(sender, id, NodeOrder::Refused(MountRefusal::Invalid));
        } else if let Some(from) = next {
            *asked = from;
            cx.out.order(sender, id, NodeOrder::SendReport { mount, from, page: cx.config.report_page });
        } else {
            // The merge finds those copies too, and one that is then adopted must stay.
            namespaces.cancel_releases(number);
            let merge = Merge::new(cx.catalog.freeze(number), mem::take(report), cx.config.run_all);
            let job = cx.out.run(Work::Merge(merge));
            self.set(number, Stage::Merging(job));
        }
    }

    /// Asks the node for the next page of the ranges that differ, or merges again if none are left.
    fn list_page(&mut self, cx: &mut Context, namespaces: &Namespaces, number: NamespaceNumber, mut merge: Box<Merge>) {
        let ranges = merge.next_ranges(cx.config.report_page);
        if ranges.is_empty() {
            return self.set(number, Stage::Merging(cx.out.run(Work::Merge(merge))));
        }
        // A node that has hung up reports again when it is back.
        let Some(link) = namespaces[number].link else { return self.abandon(number) };
        let token = cx.out.rng.random();
        cx.out.order(link, namespaces[number].id, NodeOrder::ListRanges { token, ranges });
        self.set(number, Stage::Listing(link, token, merge));
    }

    pub fn listed(
        &mut self,
        cx: &mut Context,
        namespaces: &Namespaces,
        number: NamespaceNumber,
        token: u64,
        page: Generations,
    ) {
        match self.stages.remove(&number) {
            Some(Stage::Listing(link, asked, mut merge)) if asked == token => {
                if merge.report.add_list(page.0) {
                    return self.list_page(cx, namespaces, number, merge);
                }
                self.abandon(number);
                cx.out.order(link, namespaces[number].id, NodeOrder::Refused(MountRefusal::Invalid));
            }
            other => self.stages.extend(other.map(|stage| (number, stage))),
        }
    }

    pub fn merged(
        &mut self,
        cx: &mut Context,
        namespaces: &Namespaces,
        sweeps: &mut Sweeps,
        job: JobId,
        merged: Merged,
    ) {
        let Some((&number, _)) =
            self.stages.iter().find(|(_, stage)| matches!(stage, Stage::Merging(ours) if *ours == job))
        else {
            return probe::reached("master: a merge was overtaken");
        };
        let (missing, unknown) = match merged {
            Merged::Differs(merge) => return self.list_page(cx, namespaces, number, merge),
            Merged::Done { missing, unknown } => (missing, unknown),
        };
        if is_behind_by_report(cx.catalog, namespaces, number, &missing) {
            let (id, link) = (namespaces[number].id, namespaces[number].link);
            tracing::warn!(namespace = %id, "an older copy of this disk takes a new id");
            // A node that has hung up reports again when it is back.
            link.into_iter().for_each(|link| cx.out.order(link, id, NodeOrder::Refused(MountRefusal::OlderCopy)));
            return self.abandon(number);
        }
        let missing = damage::reported(cx.catalog, sweeps, number, missing);
        if !missing.is_empty() {
            tracing::warn!(namespace = %namespaces[number].id, copies = missing.len(), "the disk does not list some of its copies");
            probe::reached("master: a report lacked records");
        }
        let mut adopting = Adopting::new(unknown);
        if let Some(&Some(restored)) = self.partly_read.get(&number) {
            adopting.expect_unlisted(cx.catalog, restored);
        }
        self.set(number, Stage::Adopting(adopting, missing));
        self.adopt_page(cx, namespaces, sweeps, number);
    }

    /// Asks the node about the next page of its copies with no record, or goes on if none are left.
    fn adopt_page(&mut self, cx: &mut Context, namespaces: &Namespaces, sweeps: &mut Sweeps, number: NamespaceNumber) {
        let Some(Stage::Adopting(adopting, missing)) = self.stages.get_mut(&number) else { return };
        if adopting.turn_page(cx.catalog, number) {
            return adopting.ask(cx, namespaces, number);
        }
        if adopting.presume_page(cx, namespaces, sweeps, number) {
            return;
        }
        missing.append(&mut adopting.presumed);
        let (mut unwanted, missing) = (mem::take(&mut adopting.unwanted), mem::take(missing));
        unwanted.sort();
        self.release_page(cx, namespaces, sweeps, number, unwanted, missing);
    }

    pub fn described(
        &mut self,
        cx: &mut Context,
        namespaces: &Namespaces,
        sweeps: &mut Sweeps,
        number: NamespaceNumber,
        described: Described,
    ) {
        if let Some(Stage::Adopting(adopting, _)) = self.stages.get_mut(&number)
            && adopting.described(cx, namespaces, sweeps, number, described)
        {
            self.adopt_page(cx, namespaces, sweeps, number);
        }
    }

    pub fn passed(&mut self, cx: &mut Context, namespaces: &Namespaces, sweeps: &mut Sweeps, token: u64) {
        let awaits = |(_, stage): &(_, &Stage)| matches!(stage, Stage::Adopting(it, _) if it.awaits_barrier(token));
        if let Some((&number, _)) = self.stages.iter().find(awaits) {
            self.adopt_page(cx, namespaces, sweeps, number);
        }
    }

    /// Sends the node a page of releases and a ping, or goes on if none are left.
    fn release_page(
        &mut self,
        cx: &mut Context,
        namespaces: &Namespaces,
        sweeps: &mut Sweeps,
        number: NamespaceNumber,
        mut unreleased: Vec<ExtentGeneration>,
        missing: Vec<CopyName>,
    ) {
        let &Mounted { id, mount, .. } = &cx.catalog.namespace(number).mounted;
        if unreleased.is_empty() {
            let is_partly_read = self.partly_read.remove(&number).is_some();
            return self.log_then_rebuild(cx, sweeps, number, &missing, |copies| match is_partly_read {
                true => Command::Disk(DiskCommand::SetAbsence {
                    namespace: id,
                    mount,
                    absence: Some(Absence::Unreadable),
                    copies,
                }),
                false => Command::Object(ObjectCommand::Drop { namespace: id, cause: Cause::Lost(mount), copies }),
            });
        }
        // A node that has hung up reports again when it is back.
        let Some(link) = namespaces[number].link else { return self.abandon(number) };
        let page = unreleased.split_off(unreleased.len().saturating_sub(cx.config.release_page()));
        // Zero is the table's own ping.
        let ping = cx.out.rng.random_range(1..u64::MAX);
        cx.out.order(link, id, NodeOrder::Release(Generations(page)));
        cx.out.order(link, id, NodeOrder::Ping(ping));
        self.set(number, Stage::Releasing(Releasing { ping, unreleased, missing }));
    }

    pub fn ponged(
        &mut self,
        cx: &mut Context,
        namespaces: &Namespaces,
        sweeps: &mut Sweeps,
        number: NamespaceNumber,
        ping: u64,
    ) {
        match self.stages.remove(&number) {
            Some(Stage::Releasing(it)) if it.ping == ping => {
                self.release_page(cx, namespaces, sweeps, number, it.unreleased, it.missing);
            }
            other => self.stages.extend(other.map(|stage| (number, stage))),
        }
    }

    fn log_then_rebuild(
        &mut self,
        cx: &mut Context,
        sweeps: &mut Sweeps,
        number: NamespaceNumber,
        copies: &[CopyName],
        command: impl Fn(Vec<CopyName>) -> Command,
    ) {
        let &Mounted { id: namespace, mount, .. } = &cx.catalog.namespace(number).mounted;
        self.set(number, Stage::Dropping);
        let reported = Command::Disk(DiskCommand::Reported { namespace, mount });
        sweeps.log_batches(copies, command);
        // Damaged copies that the report lists may be waiting to be shown.
        let follows_nothing = copies.is_empty() && cx.catalog.count_absent(namespace, Absence::Damaged) == 0;
        if follows_nothing { cx.out.propose(&reported) } else { sweeps.log(reported) }
    }

    pub fn reported(&mut self, cx: &mut Context, namespaces: &mut Namespaces, number: NamespaceNumber, key: GrantKey) {
        if let Some(Stage::Dropping) = self.stages.get(&number) {
            self.stages.remove(&number);
            rebuild(cx, namespaces, number, key);
        }
    }

    /// Gives the namespace, if it has opened.
    pub fn rebuilt(
        &mut self,
        cx: &mut Context,
        namespaces: &mut Namespaces,
        sweeps: &mut Sweeps,
        rebuilt: Rebuilt,
    ) -> Option<NamespaceNumber> {
        match namespaces.finish_rebuild(rebuilt) {
            Opening::Open(number) => {
                let took = cx.now - namespaces[number].since;
                tracing::info!(namespace = %namespaces[number].id, ?took, "open");
                metrics::histogram!("kvkeep_master_rebuild_seconds").record(took);
                order_open(cx, namespaces, number);
                return Some(number);
            }
            Opening::Corrupt(number, involved) => {
                let (namespace, records) = (namespaces[number].id, involved.len());
                tracing::error!(%namespace, records, "CORRUPT METADATA: dropping records that overlap or lie out of bounds");
                probe::reached("master: a rebuild found corrupt records");
                let drop = |copies| Command::Object(ObjectCommand::Drop { namespace, cause: Cause::Corrupt, copies });
                self.log_then_rebuild(cx, sweeps, number, &involved, drop);
            }
            Opening::Overtaken => probe::reached("master: a rebuild was overtaken"),
        }
        None
    }

    pub fn problems(&self, now: Time, namespaces: &Namespaces, problems: &mut Vec<Problem>) {
        for (number, namespace) in namespaces.iter() {
            let waited = now - namespace.since;
            if namespace.state() == NamespaceState::Quarantined && waited > LEASE {
                let step = match self.stages.get(&number) {
                    None => "its node to store a fence",
                    Some(Stage::Queued | Stage::Receiving(..) | Stage::Listing(..)) => "its node's report",
                    Some(Stage::Merging(_) | Stage::Dropping) => "its report to be merged",
                    Some(Stage::Adopting(..)) => "the copies that have no record to be checked",
                    Some(Stage::Releasing(_)) => "its node to drop the copies that have no record",
                };
                let message =
                    format!("Disk {} has not opened in {} s. It waits for {step}.", namespace.id, waited.as_secs());
                problems.push(Problem::new("disk_not_opening", namespace.id, message));
            }
        }
    }
}

fn rebuild(cx: &mut Context, namespaces: &mut Namespaces, number: NamespaceNumber, key: GrantKey) {
    if let Some(rebuild) = namespaces.begin_rebuild(number, key) {
        cx.out.run(Work::Rebuild(rebuild));
    }
}

fn order_open(cx: &mut Context, namespaces: &Namespaces, number: NamespaceNumber) {
    let &Mounted { id, mount, .. } = &cx.catalog.namespace(number).mounted;
    if let Some(link) = namespaces[number].link {
        cx.out.order(link, id, NodeOrder::Open { epoch: cx.catalog.epoch(), mount });
    }
}

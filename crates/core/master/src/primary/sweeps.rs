//! Work over many records: emptying a forgotten disk, removing dead records, and listing copies to check.
//!
//! One namespace is scanned at a time, on another thread. What it finds enters the log a few thousand records at a time,
//! each batch once the last has been applied, so no master is kept from its requests.

use std::{collections::VecDeque, mem, time::Duration};

use kvkeep_catalog::{Catalog, Cause, ClockCommand, Command, CopyName, DiskCommand, ObjectCommand};
use kvkeep_protocol::{ExtentGeneration, NamespaceId, Time};

use super::{barriers::Barriers, room::eviction::Unswept};
use crate::{
    context::Context,
    job::{Filter, JobId, Work},
};

const RECORDS_PER_DROP: usize = 1024;
const RECORDS_PER_BATCH: usize = 4096;
/// An expired object is a miss at once, but takes room until it is swept away. So a sweep follows each second of the
/// clock, whatever that costs the job thread. Audits and purges have their turn in a rest of this long.
const EXPIRY_REST: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Purpose {
    Forget,
    RemoveDead,
    /// Of the records that were granted up to this generation.
    DropRestored(ExtentGeneration),
    Audit(Filter),
}

#[derive(Default)]
pub(super) struct Sweeps {
    queue: VecDeque<(NamespaceId, Purpose)>,
    /// These are logged once `queue` is done.
    closing: Vec<Command>,
    scanning: Option<(JobId, NamespaceId, Purpose)>,
    backlog: VecDeque<Command>,
    in_log: Barriers<()>,
    last_busy: Time,
    reviewed_unix_s: u32,
    logged_unix_s: u32,
    /// The disk whose dead records are being found or dropped, and the second of its scan.
    removing: Option<(NamespaceId, u32)>,
}

impl Sweeps {
    pub fn new(catalog: &Catalog) -> Self {
        let forgetting = catalog.namespaces().filter(|(_, namespace)| namespace.mounted.forgetting);
        Self { queue: forgetting.map(|(_, it)| (it.mounted.id, Purpose::Forget)).collect(), ..Self::default() }
    }

    pub fn empty(&mut self, namespace: NamespaceId) {
        self.queue.push_front((namespace, Purpose::Forget));
    }

    /// Drops what these disks were granted up to this generation, and then logs a command.
    pub fn drop_restored(
        &mut self,
        disks: impl Iterator<Item = NamespaceId>,
        through: ExtentGeneration,
        then: Command,
    ) {
        self.queue.extend(disks.map(|disk| (disk, Purpose::DropRestored(through))));
        self.closing.push(then);
        self.backlog.retain(|command| !matches!(command, Command::Disk(DiskCommand::Adopt { .. })));
    }

    /// Whether all that was asked for, audits aside, has been applied.
    pub fn is_idle(&self) -> bool {
        self.queue.is_empty()
            && self.scanning.is_none_or(|(.., purpose)| matches!(purpose, Purpose::Audit(_)))
            && self.backlog.is_empty()
            && self.in_log.iter().next().is_none()
    }

    /// Logs a command for each batch of these copies.
    pub fn log_batches(&mut self, copies: &[CopyName], command: impl Fn(Vec<CopyName>) -> Command) {
        self.backlog.extend(copies.chunks(RECORDS_PER_DROP).map(|copies| command(copies.to_vec())));
    }

    /// Logs a command after those that wait already.
    pub fn log(&mut self, command: Command) {
        self.backlog.push_back(command);
    }

    /// Not while restored records are being dropped, since the scans for those would miss an adopted one.
    pub fn log_adoption(&mut self, command: Command) {
        self.backlog.extend(self.closing.is_empty().then_some(command));
    }

    fn drop(&mut self, namespace: NamespaceId, cause: Cause, copies: &[CopyName]) {
        self.log_batches(copies, |copies| Command::Object(ObjectCommand::Drop { namespace, cause, copies }));
    }

    /// Call before giving an object a time to live, so that the next primary counts it from the same clock.
    pub fn log_clock(&mut self, cx: &mut Context) {
        if mem::replace(&mut self.logged_unix_s, cx.unix_s) != cx.unix_s {
            cx.out.propose(&Command::Clock(ClockCommand::Clock(cx.unix_s)));
        }
    }

    /// Sweeps for each purge. While any object has a time to live, logs each second, and then sweeps the expired away. Says
    /// whether a disk's sweep has ended.
    pub fn review_dead(&mut self, cx: &mut Context, unswept: &mut Unswept) -> bool {
        let catalog = cx.catalog;
        let expiring = || catalog.namespaces().map(|(_, it)| it).filter(|it| it.usage.expiring > 0);
        if mem::replace(&mut self.reviewed_unix_s, cx.unix_s) != cx.unix_s && expiring().next().is_some() {
            self.log_clock(cx);
        }
        let is_idle = self.is_idle();
        if !is_idle {
            self.last_busy = cx.now;
        }
        for disk in unswept.list(catalog, is_idle && cx.now >= self.last_busy + EXPIRY_REST) {
            self.queue.push_back((disk, Purpose::RemoveDead));
        }
        let is_done = self.scanning.is_none() && self.backlog.is_empty() && self.in_log.len() == 0;
        // A purge may have listed it again.
        let swept =
            self.removing.take_if(|_| is_done).filter(|&(it, _)| !self.queue.contains(&(it, Purpose::RemoveDead)));
        swept.inspect(|&(disk, unix_s)| unswept.swept(catalog, disk, unix_s)).is_some()
    }

    /// When there is nothing else to scan, `next_audit` may name a disk whose copies are to be checked.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        unswept: &mut Unswept,
        mut next_audit: impl FnMut(&Catalog) -> Option<(NamespaceId, Filter)>,
    ) {
        if self.in_log.iter().next().is_some() {
            return;
        }
        if self.is_idle() {
            self.backlog.extend(self.closing.drain(..));
        }
        if !self.backlog.is_empty() {
            return self.propose_batch(cx);
        }
        while self.scanning.is_none() && self.removing.is_none() {
            let awaited = unswept.take_awaited().map(|disk| (disk, Purpose::RemoveDead));
            if let Some(awaited) = awaited.filter(|it| self.queue.contains(it)) {
                self.queue.retain(|&it| it != awaited);
                self.queue.push_front(awaited);
            }
            let audit = || next_audit(cx.catalog).map(|(disk, filter)| (disk, Purpose::Audit(filter)));
            let Some((namespace, purpose)) = self.queue.pop_front().or_else(audit) else { break };
            self.removing = (purpose == Purpose::RemoveDead).then_some((namespace, cx.catalog.clock_unix_s()));
            self.scan(cx, namespace, purpose);
        }
    }

    fn propose_batch(&mut self, cx: &mut Context) {
        let mut records = 0;
        while records < RECORDS_PER_BATCH
            && let Some(command) = self.backlog.pop_front()
        {
            records += command.weight();
            cx.out.propose(&command);
        }
        self.in_log.push(cx, ());
    }

    pub fn passed(&mut self, token: u64) {
        self.in_log.passed(token);
    }

    fn scan(&mut self, cx: &mut Context, id: NamespaceId, purpose: Purpose) {
        let Some(number) = cx.catalog.namespace_number(id) else { return };
        let mounted = &cx.catalog.namespace(number).mounted;
        let filter = match purpose {
            // The namespace was forgotten meanwhile, and this is its disk, back under the same id.
            Purpose::Forget if !mounted.forgetting => return,
            Purpose::Forget => Filter::All,
            Purpose::RemoveDead => Filter::Dead,
            Purpose::DropRestored(last) => Filter::GrantedThrough(last.epoch()),
            Purpose::Audit(filter) => filter,
        };
        self.scanning = Some((cx.out.run(Work::Scan(Box::new(cx.catalog.freeze(number)), filter)), id, purpose));
    }

    /// Calls `check` with the disk and the copies that an audit lists.
    pub fn scanned(&mut self, job: JobId, found: Vec<CopyName>, check: impl FnOnce(NamespaceId, Vec<CopyName>)) {
        let Some((_, namespace, purpose)) = self.scanning.take_if(|(ours, ..)| *ours == job) else { return };
        match purpose {
            Purpose::Forget | Purpose::DropRestored(_) => self.drop(namespace, Cause::Forgotten, &found),
            Purpose::RemoveDead => self.drop(namespace, Cause::Removed, &found),
            Purpose::Audit(_) => check(namespace, found),
        }
    }
}

//! Drives a master's [`LookupQueue`] as the real server's threads do, at a finite speed.

use std::time::Duration;

use kvkeep_master::{LookupQueue, Turn};
use kvkeep_protocol::{
    ConnectionId, RequestId, TenantId,
    control::FromMaster,
    objects::{Lookup, Reply},
    probe,
};

use crate::{
    masters::Frame,
    world::{HostId, World, host_at},
};

const RECHECK: Duration = Duration::from_millis(2);
/// Reading a lookup, or refusing one, takes this share of the time that answering takes.
const READING_SHARE: u32 = 5;

pub struct LookupThread {
    pub queue: LookupQueue<(ConnectionId, RequestId)>,
    busy_until: Duration,
    /// When the next turn is due, if one is.
    turn_at: Option<Duration>,
}

impl LookupThread {
    pub fn new(queue: LookupQueue<(ConnectionId, RequestId)>) -> Self {
        Self { queue, busy_until: Duration::ZERO, turn_at: None }
    }
}

impl World {
    pub fn look_up(&mut self, host: HostId, caller: (ConnectionId, RequestId), tenant: TenantId, lookup: Lookup) {
        let now = self.clock(host);
        self.spells.sent(self.now);
        self.running(host).lookups.queue.push(now, caller, tenant, lookup);
        self.spend(host, self.plan.lookup_time / READING_SHARE);
        self.wake_lookups(host, Duration::ZERO);
    }

    fn spend(&mut self, host: HostId, time: Duration) {
        let now = self.now;
        let thread = &mut self.running(host).lookups;
        thread.busy_until = thread.busy_until.max(now) + time;
    }

    /// Has the thread take a turn after this long, or once it is free.
    pub fn wake_lookups(&mut self, host: HostId, after: Duration) {
        let now = self.now;
        let thread = &mut self.running(host).lookups;
        let at = thread.busy_until.max(now + after);
        if thread.queue.is_empty() || thread.turn_at.is_some_and(|due| due <= at) {
            return;
        }
        thread.turn_at = Some(at);
        self.step(host, at - now, move |world| {
            let now = world.now;
            let thread = &mut world.running(host).lookups;
            match thread.turn_at.take_if(|due| *due == at) {
                Some(_) if thread.busy_until <= now => world.take_lookup_turn(host),
                Some(_) => world.wake_lookups(host, Duration::ZERO),
                None => {}
            }
        });
    }

    fn take_lookup_turn(&mut self, host: HostId) {
        let (now, unix_s) = (self.clock(host), self.wall_clock(host).as_secs() as u32);
        let Turn { polls, cleared, dropped } = self.running(host).lookups.queue.take_turn(now);
        for (to, round) in polls {
            self.post(host, host_at(&to), Frame::Poll(round));
        }
        let pause = if cleared.is_empty() { RECHECK } else { Duration::ZERO };
        for waiting in cleared {
            let running = self.running(host);
            match running.master.lookups().answer(waiting.tenant, &waiting.lookup, now - waiting.arrived, unix_s) {
                Some(reply) => self.reply_after(host, self.plan.lookup_time, waiting.caller, reply),
                None => running.lookups.queue.put_off(now, waiting),
            }
        }
        for waiting in dropped {
            probe::reached("master: dropped a lookup");
            self.reply_after(host, self.plan.lookup_time / READING_SHARE, waiting.caller, Reply::Overloaded);
        }
        self.wake_lookups(host, pause);
    }

    fn reply_after(&mut self, host: HostId, work: Duration, (to, request): (ConnectionId, RequestId), reply: Reply) {
        let message = FromMaster::Reply(request, reply);
        self.check_quarantine(host, &message);
        self.spend(host, work);
        let wait = self.running(host).lookups.busy_until - self.now;
        self.step(host, wait, move |world| world.send_down(to, message));
    }
}

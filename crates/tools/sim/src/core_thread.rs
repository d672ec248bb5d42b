//! Takes what clients and nodes send through a master's [`Inbox`], as the real server does, at a finite speed.
//!
//! Ticks, peers and disks are urgent, and take no time here.

use kvkeep_master::inbox::{Admission, Inbox, Priority, work};
use kvkeep_protocol::{
    ConnectionId, Time,
    control::{FromMaster, ToMaster},
};

use crate::world::{HostId, World};

#[derive(Default)]
pub struct CoreThread {
    inbox: Inbox<Event>,
    is_busy: bool,
}

enum Event {
    /// With when it arrived.
    Message(ConnectionId, Box<ToMaster>, Time),
    Closed(ConnectionId),
}

impl World {
    pub fn pass_to_core(&mut self, host: HostId, connection: ConnectionId, message: ToMaster) {
        let now = self.clock(host);
        let Admission { priority, reply } = self.running(host).core.inbox.admit(now, &message);
        if let Some((id, reply)) = reply {
            self.send_by_route(connection, FromMaster::Reply(id, reply));
        }
        if let Some(priority) = priority {
            self.queue_for_core(host, priority, Event::Message(connection, message.into(), now));
        }
    }

    pub fn pass_close_to_core(&mut self, host: HostId, connection: ConnectionId) {
        self.queue_for_core(host, Priority::BehindPuts(1), Event::Closed(connection));
    }

    fn queue_for_core(&mut self, host: HostId, priority: Priority, event: Event) {
        if self.plan.core_time.is_zero() {
            return self.handle_at_core(host, event);
        }
        let now = self.clock(host);
        let core = &mut self.running(host).core;
        core.inbox.push(now, priority, event);
        if !core.is_busy {
            self.take_core_turn(host);
        }
    }

    /// Its events take effect as it ends.
    fn take_core_turn(&mut self, host: HostId) {
        let core = &mut self.running(host).core;
        let mut events = Vec::new();
        core.inbox.take_turn(&mut events);
        core.is_busy = !events.is_empty();
        if events.is_empty() {
            return;
        }
        let cost = |event: &Event| if let Event::Message(_, message, _) = event { work(message) } else { 1 };
        self.step(host, self.plan.core_time * events.iter().map(cost).sum(), move |world| {
            events.into_iter().for_each(|event| world.handle_at_core(host, event));
            world.take_core_turn(host);
        });
    }

    fn handle_at_core(&mut self, host: HostId, event: Event) {
        self.drive_master(host, |master, now| match event {
            Event::Message(connection, message, arrived) => {
                master.receive_after(now, connection, *message, now - arrived)
            }
            Event::Closed(connection) => master.closed(connection),
        });
    }
}

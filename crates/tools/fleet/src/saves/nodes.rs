//! One group's nodes, as stub disks behind a few connections.

use std::{collections::HashMap, sync::Arc, thread};

use anyhow::Result;
use kvkeep_net::{Endpoint, LinkEvent, LinkSender, MasterLinks, Role, Security};
use kvkeep_protocol::{
    ConnectionId, Epoch, Geometry, MasterList, NamespaceId,
    control::{FromMaster, PrimaryFinder},
    limits::HEARTBEAT,
    mount::{Health, NodeMessage, NodeOrder},
};
use parking_lot::Mutex;

use crate::stub_disk::Disk;

const DISKS_PER_LINK: usize = 50;

/// They stay mounted until this is dropped.
pub struct Nodes {
    _links: Vec<MasterLinks>,
}

#[derive(Default)]
struct Link {
    disks: HashMap<NamespaceId, Disk>,
    finder: PrimaryFinder,
    primary: Option<(ConnectionId, Epoch)>,
}

impl Nodes {
    pub fn mount(line: &MasterList, disks: usize, racks: usize, disk_bytes: u64) -> Result<Self> {
        let disk = |number: usize| {
            let mut disk = Disk::new(&format!("stub-{number}.invalid"), number, disk_bytes, Geometry::MOST_EXTENTS)?;
            disk.mount.rack = number.checked_rem(racks).map(|rack| format!("rack-{rack}"));
            disk.mount.cluster = line.id;
            anyhow::Ok((disk.id, disk))
        };
        let start = |first: usize| {
            let disks = (first..disks.min(first + DISKS_PER_LINK)).map(disk).collect::<Result<_>>()?;
            let link = Arc::new(Mutex::new(Link { disks, ..Link::default() }));
            let (endpoint, beater) =
                (Endpoint::new(&Security::default().with_masters(line), Role::Node)?, Arc::downgrade(&link));
            let links =
                MasterLinks::start(endpoint, &line.addresses, move |links, event| link.lock().hear(links, event))?;
            let sender = links.sender().clone();
            thread::spawn(move || {
                while let Some(link) = beater.upgrade() {
                    link.lock().tell(&sender, |_| NodeMessage::Heartbeat(Health::Good, Default::default()));
                    drop(link);
                    thread::sleep(HEARTBEAT);
                }
            });
            Ok(links)
        };
        Ok(Self { _links: (0..disks).step_by(DISKS_PER_LINK).map(start).collect::<Result<_>>()? })
    }
}

impl Link {
    fn hear(&mut self, links: &LinkSender, event: LinkEvent) {
        match event {
            LinkEvent::Message(from, FromMaster::Announce(announce)) => self.finder.announced(from, announce),
            LinkEvent::Down(connection) => self.finder.closed(connection),
            // They never restart, so they need not know what they hold.
            LinkEvent::Message(_, FromMaster::Node(_, NodeOrder::Release(_))) => {}
            LinkEvent::Message(from, FromMaster::Node(id, order)) => {
                let Some(disk) = self.disks.get_mut(&id) else { return };
                disk.obey(order).into_iter().for_each(|answer| _ = links.send(from, &disk.says(answer)));
            }
            _ => {}
        }
        if std::mem::replace(&mut self.primary, self.finder.primary()) != self.primary {
            self.tell(links, |disk| NodeMessage::Mount(disk.mount.clone()));
        }
    }

    fn tell(&self, links: &LinkSender, message: impl Fn(&Disk) -> NodeMessage) {
        let Some((primary, _)) = self.primary else { return };
        links.send_all(&Vec::from_iter(self.disks.values().map(|disk| (primary, disk.says(message(disk))))));
    }
}

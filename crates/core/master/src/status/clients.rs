//! Who each connected client is, and what it has lately got. A report costs one search, and a status one pass with no copying.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kvkeep_protocol::{
    ConnectionId, Release, TenantId, Time,
    admin::{ClientStatus, Process},
    outcomes::Outcomes,
};

use crate::{Master, role::Role};

/// A client's figures cover the present slice of time and the one before.
const SLICE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Clients {
    all: BTreeMap<ConnectionId, Box<Client>>,
    now: Time,
    is_primary: bool,
    /// When the earlier slice began, and the present one.
    slices: [Time; 2],
}

#[derive(Default)]
pub(crate) struct Client {
    pub tenant: TenantId,
    pub release: Option<Release>,
    pub process: Option<Process>,
    connected: Time,
    got: [Outcomes; 2],
}

impl Clients {
    pub fn entry(&mut self, connection: ConnectionId) -> &mut Client {
        self.all.entry(connection).or_insert_with(|| Box::new(Client { connected: self.now, ..Client::default() }))
    }

    pub fn closed(&mut self, connection: ConnectionId) {
        self.all.remove(&connection);
    }

    pub fn reported(&mut self, connection: ConnectionId, outcomes: Outcomes) {
        self.all.get_mut(&connection).into_iter().for_each(|client| client.got[1] += outcomes);
    }

    /// Only the primary hears reports, so its figures begin with its promotion.
    pub fn tick(&mut self, now: Time, is_primary: bool) {
        self.now = now;
        let was_primary = std::mem::replace(&mut self.is_primary, is_primary);
        if now >= self.slices[1] + SLICE || was_primary && !is_primary {
            let kept = |client: &Client| if is_primary { client.got[1] } else { Outcomes::default() };
            self.all.values_mut().for_each(|client| client.got = [kept(client), Outcomes::default()]);
            self.slices = [self.slices[1], now];
        }
        if !is_primary {
            self.slices = [now; 2];
        }
    }
}

impl Client {
    fn recent(&self) -> Outcomes {
        let mut sum = self.got[0];
        sum += self.got[1];
        sum
    }
}

impl Master {
    /// What a client's handshake said.
    pub fn learn_process(&mut self, connection: ConnectionId, process: Process) {
        self.clients.entry(connection).process = Some(process);
    }

    /// A lender's disk has a connection of its own, which is left out.
    pub(crate) fn connected_clients(&self) -> impl Iterator<Item = (ConnectionId, &Client)> {
        let lent = if let Role::Primary(it) = &self.role { it.links_of_disks().collect() } else { BTreeSet::new() };
        self.clients.all.iter().filter(move |(link, _)| !lent.contains(link)).map(|(&link, client)| (link, &**client))
    }

    /// How many there are, and the `most` that rank first, in order.
    pub(crate) fn list_clients(&self, catalog: &kvkeep_catalog::Catalog, most: usize) -> (u64, Vec<ClientStatus>) {
        let mut ranked =
            Vec::from_iter(self.connected_clients().map(|(link, it)| (ClientStatus::rank(&it.recent()), link)));
        let count = ranked.len();
        if count > most {
            ranked.select_nth_unstable(most);
            ranked.truncate(most);
        }
        ranked.sort_unstable();
        let describe = |(_, link)| {
            let client = &self.clients.all[&link];
            let logged = catalog.tenant_number(client.tenant).and_then(|it| catalog.tenant(it).name.clone());
            ClientStatus {
                process: client.process.clone(),
                tenant: logged
                    .or_else(|| self.tenant_names.heard(client.tenant))
                    .unwrap_or_else(|| client.tenant.to_string()),
                version: client.release.as_ref().map(|release| release.version.clone()),
                key_space: self.key_spaces.of(link).map(|key_space| key_space.id.clone()),
                recent: client.recent(),
                recent_ms: (self.clients.now - client.connected.max(self.clients.slices[0])).as_millis() as u64,
            }
        };
        (count as u64, ranked.into_iter().map(describe).collect())
    }
}

//! The replay's clients, and which of them takes each request.

use std::{
    collections::HashMap,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use anyhow::Result;

use crate::{Args, store::Store, tenants::Tenant};

struct Client {
    machine: usize,
    store: Box<dyn Store>,
}

pub struct Clients {
    by_tenant: HashMap<String, Vec<Client>>,
    /// For each machine that has a client, whether the others take its requests.
    is_away: Vec<AtomicBool>,
}

impl Clients {
    /// `connect` makes a tenant's client in one place. Places are dealt to the machines in turn.
    pub fn new(
        args: &Args,
        tenants: &[Tenant],
        connect: impl Fn(&str, usize) -> Result<Box<dyn Store>>,
    ) -> Result<Self> {
        let machines = usize::from(args.deployment.machines.min(args.clients));
        let mut by_tenant = HashMap::new();
        for Tenant { name, places } in tenants {
            let places = places.clone().map(|place| place % usize::from(args.clients));
            let clients = places.map(|place| Ok(Client { machine: place % machines, store: connect(name, place)? }));
            by_tenant.insert((*name).to_owned(), clients.collect::<Result<_>>()?);
        }
        Ok(Self { by_tenant, is_away: (0..machines).map(|_| AtomicBool::new(false)).collect() })
    }

    /// The same `number` always gives the same client, for as long as its machine is there.
    pub fn pick(&self, tenant: &str, number: usize) -> &dyn Store {
        let clients = &self.by_tenant[tenant];
        let is_there = |client: &&Client| !self.is_away[client.machine].load(Relaxed);
        let usual = &clients[number % clients.len()];
        if is_there(&usual) {
            return &*usual.store;
        }
        let survivors = Vec::from_iter(clients.iter().filter(is_there));
        &*(number / clients.len()).checked_rem(survivors.len()).map_or(usual, |index| survivors[index]).store
    }

    /// How many have a client.
    pub fn machines(&self) -> usize {
        self.is_away.len()
    }

    pub fn set_away(&self, machine: usize, is_away: bool) {
        self.is_away[machine].store(is_away, Relaxed);
    }

    pub fn close(&self, machine: usize) -> Result<()> {
        self.by_tenant
            .values()
            .flatten()
            .filter(|client| client.machine == machine)
            .try_for_each(|client| client.store.close())
    }
}

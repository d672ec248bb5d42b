//! Drives the production client [`Machine`] with every kind of call, and brings each answer to the oracle.

use std::{
    collections::{BTreeMap, BTreeSet},
    num::NonZeroU64,
    rc::Rc,
    time::Duration,
};

use kvkeep_catalog::Name;
use kvkeep_client_core::{
    Answer, Call, CallId, Effect, Failure, Location, Machine, Outcome, PutOptions, Recompute, Settings, Status, Stream,
    encryption::{self, Secret},
};
use kvkeep_protocol::{
    Blocks, ChunkPlace, KeyDigest, ObjectId, TenantId, Time, data::DataRequest, objects::Lead, probe,
};
use rand::{Rng, seq::IndexedRandom};

use crate::{
    Promise,
    bodies::decode,
    oracle::{Moment, Oracle, Value},
    world::{HostId, World, address},
};

/// Calls that one client has under way at once.
const CONCURRENCY: usize = 6;
/// Times to live. The second outlasts any run, with all the jumps of its monotonic clocks.
const BRIEF_LIFE: Duration = Duration::from_secs(1);
const LONG_LIFE: Duration = Duration::from_secs(3600);
const HELD_LOCATIONS: usize = 16;
/// Where prompts are to pack, so many blocks in a row have one size.
const EQUAL_BLOCKS: u8 = 12;

pub struct ClientHost {
    pub machine: Machine,
    calls: BTreeMap<CallId, Pending>,
    locations: Vec<Location>,
    alarm: Option<Time>,
    /// How many of its removes have ended.
    pub removals: u64,
    /// The answers of the calls that the final audit makes.
    pub audited: Vec<(Name, Status)>,
}

struct Pending {
    call: Call,
    began: Moment,
    began_at: Duration,
    /// Its client's, as it began.
    removals: u64,
    /// For a load whose caller could recompute it, by its client's clock.
    due: Option<Time>,
    /// One for each answer.
    names: Vec<Name>,
    /// One for each name, if the clients encrypt.
    secrets: Vec<Secret>,
    /// A put's sources.
    values: Vec<Rc<Value>>,
    /// For each of a get's buffers, the object whose bytes have entered it, and where.
    filled: BTreeMap<usize, (ObjectId, BTreeMap<usize, usize>)>,
    /// The buffers that the local cache may still fill.
    open_locally: BTreeSet<usize>,
}

impl ClientHost {
    /// A stored chunk enters its destination. The blocks go to the call's buffers from `first` on.
    pub fn fill(
        &mut self,
        oracle: &mut Oracle,
        (call, first): (CallId, usize),
        blocks: &Blocks,
        place: ChunkPlace,
        stored: &[u8],
    ) -> Result<(), Failure> {
        let Some(pending) = self.calls.get_mut(&call) else {
            oracle.violate(Promise::OwnBytes, "a buffer was touched after its call had returned".into());
            return Ok(());
        };
        let buffer = first + place.block;
        let (offset, bytes) = decode(pending.secrets.get(buffer), blocks, place, stored)?;
        let (object, ranges) = pending.filled.entry(buffer).or_insert((blocks.object, BTreeMap::new()));
        ranges.insert(offset, bytes.len());
        oracle.entering(pending.names[buffer], *object, offset, &bytes);
        Ok(())
    }

    /// The key of a buffer, and when its call began.
    pub fn wanted(&self, call: CallId, buffer: usize) -> (Name, Moment) {
        (self.calls[&call].names[buffer], self.calls[&call].began)
    }

    /// The key of a buffer that the local cache may still fill, and when its call began.
    pub fn wanted_locally(&self, call: CallId, buffer: usize) -> Option<(Name, Moment)> {
        let pending = self.calls.get(&call).filter(|pending| pending.open_locally.contains(&buffer))?;
        Some((pending.names[buffer], pending.began))
    }

    pub fn has_call(&self, call: CallId) -> bool {
        self.calls.contains_key(&call)
    }

    pub fn is_idle(&self) -> bool {
        self.calls.is_empty()
    }
}

impl World {
    pub fn tenant_of(&self, client: HostId) -> TenantId {
        // Two in three share a tenant, so that they race for its keys.
        u128::from((client - self.client_hosts().start) % 3 == 2).into()
    }

    /// Every value of a key has one size, as a prefix's blocks do.
    pub fn size_of(&self, key: KeyDigest) -> u64 {
        let stretch = if self.plan.packs { EQUAL_BLOCKS } else { 1 };
        1 + (u64::from(key.0[15] / stretch) + self.plan.seed).wrapping_mul(0x9e37_79b9_7f4a_7c15)
            % self.plan.max_object_bytes
    }

    fn renews(&self, client: HostId) -> bool {
        self.plan.renews && (client - self.client_hosts().start).is_multiple_of(2)
    }

    pub fn start_client(&mut self, host: HostId) {
        let mut machine =
            Machine::new(Settings { streams: self.rng.random_range(1..=4), ..Settings::default() }, self.rng.random());
        if self.plan.local_cache {
            machine.use_local_cache();
        }
        machine.set_rack(self.rack_label(host).as_deref().filter(|_| self.plan.clients_name_racks));
        if self.renews(host) {
            machine.renew_ttls();
        }
        // A block of three chunks is then read in ranges.
        machine.read_in_ranges_of(1);
        if self.plan.peers {
            machine.serve_peers_at(address(host));
        }
        self.clients.insert(
            host,
            ClientHost {
                machine,
                calls: BTreeMap::new(),
                locations: Vec::new(),
                alarm: None,
                removals: 0,
                audited: Vec::new(),
            },
        );
        if self.membership.is_some() {
            // The client's one machine may be in another group's world now.
            return self.step(host, Duration::ZERO, move |world| world.keep_calling(host));
        }
        self.keep_calling(host);
    }

    fn keep_calling(&mut self, host: HostId) {
        if !self.stormy {
            return;
        }
        let gap = self.up_to(self.plan.call_gap * 2);
        self.step(host, gap, move |world| world.keep_calling(host));
        if self.rng.random_ratio(1, 100)
            && let Some(&call) = self.clients[&host].calls.keys().next()
        {
            self.drive_client(host, |machine, now| machine.cancel(now, call));
        } else if self.clients[&host].calls.len() < CONCURRENCY {
            let call = self.any_call(host);
            let timeout = *[30, 200, 200, 1000, 3000].choose(&mut self.rng).expect("there are choices");
            self.call(host, call, Duration::from_millis(timeout));
        }
    }

    /// The oracle is about to start over, and could not judge their answers.
    pub fn cancel_calls(&mut self, host: HostId) {
        while let Some(&call) = self.clients.get(&host).and_then(|client| client.calls.keys().next()) {
            probe::reached("sim: a client outlived its cluster");
            self.drive_client(host, |machine, now| machine.cancel(now, call));
        }
    }

    pub fn any_keys(&mut self) -> Vec<KeyDigest> {
        // Low keys are the popular ones. Both tenants use the same digests, so only the tenant keeps them apart.
        let popular = self.rng.random_range(1..=self.plan.keys);
        let first = self.rng.random_range(0..popular);
        if self.plan.shares_a_head {
            let tail = (2..self.rng.random_range(3..8)).map(|depth| (1 + first) << 8 | depth);
            return (0..2).chain(tail).map(|key| (key as u128).into()).collect();
        }
        // A long prefix goes on to a second node.
        let longest = if self.rng.random_ratio(1, 16) { 20 } else { 3 };
        if !self.plan.packs {
            return (first..first + self.rng.random_range(1..=longest)).map(|key| (key as u128).into()).collect();
        }
        let longest = *[1, longest, 8, 8].choose(&mut self.rng).expect("there are choices");
        let depths = first..first + self.rng.random_range(1..=longest);
        // One prompt in three leaves the common one somewhere, for a branch that others may take there too.
        let fork = self.rng.random_range(first..first + 3 * depths.len());
        depths.map(|depth| (if depth > fork { (1 + fork % 2) << 8 | depth } else { depth } as u128).into()).collect()
    }

    fn any_call(&mut self, host: HostId) -> Call {
        let keys = self.any_keys();
        let sizes = Vec::from_iter(keys.iter().map(|&key| self.size_of(key)));
        let prefix = self.rng.random() || self.plan.packs && self.rng.random();
        let kinds = if self.now < self.plan.writes_for { 0..20 } else { 9..20 };
        match (self.rng.random_range(kinds), self.clients[&host].locations.choose(&mut self.rng).cloned()) {
            (0..=6, _) => {
                let copies = if self.rng.random_ratio(1, 4) && !self.plan.roomy { 2 } else { 1 };
                let ttl = [BRIEF_LIFE, LONG_LIFE]
                    .get(self.rng.random_range(0..if self.plan.renews { 4 } else { 20 }))
                    .copied();
                let pin = self.rng.random_ratio(1, if self.plan.pins_often { 2 } else { 20 });
                let keeps = self.plan.keeps && self.rng.random();
                let keep = keeps.then(|| Duration::from_secs(1 << self.rng.random_range(0..4)));
                let has_head = prefix && (self.plan.pins_often || keeps || self.plan.packs && self.rng.random());
                let leading = if has_head { self.rng.random_range(0..keys.len()) } else { 0 };
                // Saves of an even length name a block that may be stored, under way or absent.
                let lead = Lead { key: (keys.len() as u128).into(), parent: Some(keys[0]) };
                let beside = keys.len().is_multiple_of(2).then_some(lead);
                let key_space = self.any_key_space();
                Call::Put {
                    keys,
                    skipped: 0,
                    beside,
                    sizes: sizes[leading..].to_vec(),
                    prefix,
                    options: PutOptions { copies, ttl, pin, key_space },
                    keep,
                }
            }
            (7..=8, _) if self.plan.removes => Call::Remove { keys },
            (9, _) => Call::Exists { keys, prefix },
            (10..=11, _) => Call::Locate { key: keys[0] },
            (12..=13, Some(location)) => {
                // A get may be paused for any time between its halves, and then asks the node with no new lookup.
                Call::Read { capacity: location.size, ends_a_get: location.object.0[0] % 2 == 0, location }
            }
            (14..=15, _) if self.plan.packs => {
                Call::LocatePrefix { keys, stream: self.plan.streams.then(Stream::default) }
            }
            _ => Call::Get { keys, capacities: sizes, prefix },
        }
    }

    pub fn call(&mut self, host: HostId, call: Call, timeout: Duration) {
        let began = self.oracle.moment();
        self.call_since(host, call, timeout, began);
    }

    /// The call may give whatever its keys have held since it `began`.
    fn call_since(&mut self, host: HostId, call: Call, timeout: Duration, began: Moment) {
        let keys = match &call {
            Call::Exists { keys, .. }
            | Call::Sizes { keys }
            | Call::Identify { keys, .. }
            | Call::LocatePrefix { keys, .. }
            | Call::Prefetch { keys }
            | Call::Get { keys, .. }
            | Call::Remove { keys } => keys.clone(),
            Call::Choose(_) => unreachable!("no one world makes a choice"),
            Call::Put { keys, sizes, .. } => keys[keys.len() - sizes.len()..].to_vec(),
            Call::ReadPrefix { locations, .. } => locations.iter().map(|location| location.key).collect(),
            Call::Locate { key } | Call::Read { location: Location { key, .. }, .. } => vec![*key],
        };
        let names: Vec<_> = keys.into_iter().map(|key| Name { tenant: self.tenant_of(host), key }).collect();
        let chain =
            if let Call::Put { keys, .. } = &call { keys.clone() } else { names.iter().map(|it| it.key).collect() };
        self.oracle.chaining(&Vec::from_iter(chain.into_iter().map(|key| Name { tenant: self.tenant_of(host), key })));
        let mut values = Vec::new();
        match &call {
            Call::Put { keys, sizes, options, keep, .. } => {
                self.oracle.putting_for(timeout);
                let is_brief = options.ttl == Some(BRIEF_LIFE);
                values.extend(
                    names
                        .iter()
                        .zip(sizes)
                        .map(|(&name, &size)| Value::new(name, size, is_brief, options.key_space, &mut self.rng)),
                );
                values.iter().for_each(|value| value.renews_for.set(options.ttl.filter(|_| self.renews(host))));
                self.oracle.offering(&values, timeout);
                let (tenant, protects) = (self.tenant_of(host), options.pin || keep.is_some());
                self.oracle.protecting(keys.iter().filter(|_| protects).map(|&key| Name { tenant, key }));
            }
            Call::Remove { .. } => names.iter().for_each(|&name| self.oracle.removing(name)),
            _ => {}
        }
        let lends = self.lent_host().filter(|_| host == self.client_hosts().start);
        let lent = lends.and_then(|lent| self.nodes.get(&lent)?.node.as_ref());
        // As in the real client, a disk that has stopped is no longer its own.
        let own_disk = lent.filter(|node| node.stopped().is_none()).map(|node| node.namespace());
        let now = self.clock(host);
        let rate =
            (self.plan.recomputes && self.stormy).then(|| self.plan.max_object_bytes << self.rng.random_range(2..10));
        let due = match (&call, rate) {
            (Call::Get { capacities, .. }, Some(rate)) => {
                Some(now + Duration::from_millis(101 + capacities.iter().sum::<u64>() * 1000 / rate))
            }
            _ => None,
        };
        let recompute = rate.and_then(NonZeroU64::new).map(Recompute::at);
        let secrets = names.iter().filter_map(|&name| self.secret_of(name)).collect();
        let as_stored =
            if self.plan.encrypts { call.clone().encrypted().expect("it is well formed") } else { call.clone() };
        let (group, client) = (self.group(), self.clients.get_mut(&host).expect("it is up"));
        if group == 0 {
            client.machine.set_own_disk(own_disk);
        }
        let id = client.machine.start_in(now, group, as_stored, timeout, recompute).expect("the call is well formed");
        tracing::debug!(?id, ?call);
        client.calls.insert(
            id,
            Pending {
                call,
                began,
                began_at: self.now,
                removals: client.removals,
                due,
                names,
                secrets,
                values,
                filled: BTreeMap::new(),
                open_locally: BTreeSet::new(),
            },
        );
        self.drive_client(host, |_, _| {});
    }

    pub fn drive_client(&mut self, host: HostId, act: impl FnOnce(&mut Machine, Time)) {
        let now = self.clock(host);
        let client = self.clients.get_mut(&host).expect("it is up");
        act(&mut client.machine, now);
        let effects = client.machine.take_effects();
        if let Some(wake_at) = client.machine.wake_at().filter(|&at| client.alarm.is_none_or(|alarm| at < alarm)) {
            client.alarm = Some(wake_at);
            self.step(host, (wake_at - now).max(Duration::from_micros(50)), move |world| {
                if world.clients.get_mut(&host).expect("it is up").alarm.take_if(|alarm| *alarm == wake_at).is_some() {
                    world.drive_client(host, Machine::tick);
                }
            });
        }
        let process = self.process(host);
        if let Some(membership) = &mut self.membership {
            return membership.effects.extend(effects.into_iter().map(|effect| (process, effect)));
        }
        effects.into_iter().for_each(|effect| self.carry_out_for_client(host, effect));
        if let Some(client) = self.clients.get(&host)
            && let Some(due) = client.calls.values().filter_map(|pending| pending.due).min()
        {
            assert!(client.machine.wake_at().is_some_and(|at| at <= due), "a load would sleep past its time");
        }
    }

    pub fn carry_out_for_client(&mut self, host: HostId, effect: Effect) {
        match effect {
            Effect::Send(connection, message) => self.send_up(connection, message),
            Effect::Plan(call) => self.plan_put(host, call),
            Effect::TryLocalCache(call, objects, _) => {
                for (buffer, blocks) in objects {
                    let pending = self.clients.get_mut(&host).and_then(|it| it.calls.get_mut(&call));
                    pending.expect("it began").open_locally.extend(buffer..buffer + blocks.count());
                    self.try_local_cache(host, (call, buffer), blocks);
                }
            }
            Effect::LeaveLocalCache(call, buffers) => {
                let pending = self.clients.get_mut(&host).and_then(|it| it.calls.get_mut(&call));
                pending.expect("it has not ended").open_locally.retain(|buffer| !buffers.contains(buffer));
            }
            Effect::Start(job) => {
                let mut body = None;
                if let DataRequest::Write(write) = &job.begin.request {
                    let pending = &self.clients[&host].calls[&job.call];
                    let values = &pending.values[job.buffer..][..write.blocks.count()].to_vec();
                    self.oracle.putting(write, values);
                    let stored = body.insert(self.encode(write, values));
                    self.local_cache.insert(write.blocks.object, stored.clone());
                }
                self.start_job(host, job, body);
            }
            Effect::Tell(node, news) => self.tell_node(host, &node, news),
            Effect::Ping(node) => self.ping(host, node),
            Effect::Width(..) | Effect::Waited(..) | Effect::PurgeLocalCache(..) | Effect::Disconnect(_) => {}
            Effect::Stop(job) => self.stop_job(host, job),
            Effect::Done(id, outcome) => self.done(host, id, outcome.expect("no call here is a mistake")),
        }
    }

    fn plan_put(&mut self, host: HostId, call: CallId) {
        let pending = &self.clients[&host].calls[&call];
        let stored = Vec::from_iter(pending.values.iter().map(|value| self.encoding_of(value).stored_bytes()));
        let delay = self.up_to(Duration::from_micros(200));
        self.step(host, delay, move |world| {
            world.drive_client(host, |machine, now| machine.planned(now, call, &stored))
        });
    }

    /// Reads a prefix that has been located, from any of its blocks on.
    fn read_part(&mut self, host: HostId, lookup: &Pending, found: Vec<Result<Location, Answer>>) {
        let (mut locations, began) = (Vec::from_iter(found.into_iter().map_while(Result::ok)), lookup.began);
        for (&name, location) in lookup.names.iter().zip(&locations) {
            self.oracle.check_hit(name, began, Some(location.object));
        }
        if let Call::LocatePrefix { stream: Some(stream), .. } = &lookup.call {
            return self.read_stream(host, stream, lookup, &locations);
        }
        locations.drain(..self.rng.random_range(0..=locations.len() / 2));
        let capacities = locations.iter().map(|location| location.size).collect();
        self.step(host, Duration::ZERO, move |world| {
            if world.stormy {
                world.call(host, Call::ReadPrefix { locations, capacities, stream: None }, Duration::from_secs(1));
            }
        });
    }

    /// Reads a stream in batches, at once or after holding it. Only a load that is under way may give what has since been removed,
    /// and never what its own client has removed.
    fn read_stream(&mut self, host: HostId, stream: &Stream, lookup: &Pending, locations: &[Location]) {
        let (size, is_held) = (self.rng.random_range(1..=4), self.rng.random_ratio(1, 3));
        let (began, removals, opened) = (lookup.began, lookup.removals, self.clock(host));
        let pause = if is_held { Duration::from_millis(1500) } else { self.up_to(Duration::from_millis(100)) };
        let (stream, locations) = (stream.clone(), locations.to_vec());
        self.step(host, pause, move |world| {
            let is_one_call =
                world.clock(host) - opened < Duration::from_secs(1) && world.clients[&host].removals == removals;
            probe::reached(if is_one_call { "sim: read a stream" } else { "sim: read a stream that was held" });
            for (batch, locations) in locations.chunks(size).enumerate().filter(|_| world.stormy).collect::<Vec<_>>() {
                let capacities = locations.iter().map(|location| location.size).collect();
                let stream = Some((stream.clone(), batch * size));
                let call = Call::ReadPrefix { locations: locations.to_vec(), capacities, stream };
                let began = if is_one_call { began } else { world.oracle.moment() };
                world.call_since(host, call, Duration::from_secs(1), began);
            }
        });
    }

    /// Saves the last of these keys, which could not be loaded.
    fn save_again(&mut self, host: HostId, keys: Vec<KeyDigest>, missing: usize, prefix: bool) {
        let sizes = keys[keys.len() - missing..].iter().map(|&key| self.size_of(key)).collect();
        let call =
            Call::Put { keys, skipped: 0, beside: None, sizes, prefix, options: PutOptions::default(), keep: None };
        self.step(host, Duration::ZERO, move |world| {
            if world.stormy {
                world.call(host, call, Duration::from_secs(3));
            }
        });
    }

    fn done(&mut self, host: HostId, id: CallId, outcome: Outcome) {
        tracing::debug!(?id, ?outcome);
        let client = self.clients.get_mut(&host).expect("it is up");
        let pending = client.calls.remove(&id).expect("a call ends once");
        client.removals += u64::from(matches!(pending.call, Call::Remove { .. }));
        assert!(pending.open_locally.is_empty(), "the local cache may touch a buffer after its call");
        let outcome = match self.plan.encrypts {
            true => encryption::decrypted(Ok(outcome), pending.secrets.clone()).expect("it was no mistake"),
            false => outcome,
        };
        let answers = match outcome {
            Outcome::Answers(answers) => answers,
            Outcome::Identified(found) => return self.read_part(host, &pending, found),
            Outcome::Chosen(_) => unreachable!("no one world makes a choice"),
            Outcome::Located(location) => {
                self.oracle.check_hit(pending.names[0], pending.began, Some(location.object));
                client.locations.insert(0, location);
                return client.locations.truncate(HELD_LOCATIONS);
            }
        };
        assert_eq!(answers.len(), pending.names.len(), "one answer for each key");
        if answers.iter().all(|answer| answer.status != Status::Unavailable) {
            self.spells.answered(pending.began_at, self.now, answers.iter().all(|answer| answer.status == Status::Hit));
        }
        if !self.stormy {
            client.audited.extend(pending.names.iter().zip(&answers).map(|(&name, answer)| (name, answer.status)));
        }
        if let Call::Put { ref keys, prefix, keep: Some(keep), .. } = pending.call {
            let is_kept = |answer: &Answer| matches!(answer.status, Status::Saved | Status::Exists);
            for (at, _) in (keys.len() - answers.len()..).zip(&answers).filter(|(_, it)| is_kept(it)) {
                for &key in &keys[if prefix { 0 } else { at }..=at] {
                    self.oracle.kept(Name { key, ..pending.names[0] }, pending.began, pending.began_at + keep);
                }
            }
        }
        if let Call::Get { ref keys, prefix, .. } = pending.call
            && let Some(loaded) = answers.iter().position(|answer| !answer.is_hit()).filter(|_| self.plan.saves_again)
        {
            self.save_again(host, keys[if prefix { 0 } else { loaded }..].to_vec(), keys.len() - loaded, prefix);
        }
        let prefix = matches!(
            pending.call,
            Call::Get { prefix: true, .. } | Call::Exists { prefix: true, .. } | Call::ReadPrefix { .. }
        );
        for (index, answer) in answers.into_iter().enumerate() {
            self.note(answer.status as u64);
            judge(&mut self.oracle, &pending, index, answer);
            if prefix && !answer.is_hit() {
                break;
            }
        }
    }
}

fn judge(oracle: &mut Oracle, pending: &Pending, index: usize, answer: Answer) {
    let (name, began, filled) = (pending.names[index], pending.began, pending.filled.get(&index));
    let whole =
        filled.filter(|(_, ranges)| ranges.values().sum::<usize>() as u64 == answer.size).map(|(object, _)| *object);
    probe::reached(match answer.status {
        Status::Hit => "answer: hit",
        Status::Miss => "answer: miss",
        Status::Saved => "answer: saved",
        Status::Exists => "answer: exists",
        Status::Removed => "answer: removed",
        Status::Busy | Status::Declined => "answer: busy",
        Status::Unavailable => "answer: unavailable",
    });
    match (answer.status, &pending.call) {
        (Status::Hit, Call::Get { .. } | Call::Read { .. } | Call::ReadPrefix { .. })
            if whole.is_none_or(|object| oracle.size(object) != answer.size) =>
        {
            oracle.violate(Promise::RightBytes, format!("a hit on {name:?} left its buffer incomplete"));
        }
        (Status::Hit, Call::Read { location, .. }) if whole != Some(location.object) => {
            oracle.violate(Promise::OwnBytes, format!("a location of {name:?} read as another object"));
        }
        (Status::Hit, Call::ReadPrefix { locations, .. }) if whole != Some(locations[index].object) => {
            oracle.violate(Promise::OwnBytes, format!("a located block of {name:?} read as another object"));
        }
        (Status::Hit, Call::Read { ends_a_get: true, .. }) => {}
        (Status::Hit | Status::Exists, _) => oracle.check_hit(name, began, whole),
        (Status::Miss, Call::Read { location, .. }) => oracle.check_stale_location(name, location),
        (Status::Miss, Call::Remove { .. }) => {
            oracle.check_miss(name, began);
            oracle.retire(|other| other == name, began);
        }
        (Status::Miss, _) => oracle.check_miss(name, began),
        (Status::Saved, _) => oracle.check_saved(&pending.values[index], began),
        (Status::Removed, _) => {
            oracle.check_hit(name, began, None);
            oracle.check_removed(name, began);
        }
        (Status::Busy | Status::Declined | Status::Unavailable, _) => {}
    }
}

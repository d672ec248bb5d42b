//! A throwaway rig: the scale model on a virtual clock. The client's machine, the nodes' scheduler and list of holders, and the
//! local cache's ledger are the real ones. Links are fluid and shared as by TCP. Masters, placement and spare copies are sketches.
use kvkeep_client_core::*;
use kvkeep_local_cache::ledger::{Event as Le, Ledger, Segment, Ticket};
use kvkeep_node::{Decision, Holders, Scheduler};
use kvkeep_protocol::{control::*, data::*, objects::*, *};
use kvkeep_traffic::{Generator, Kind};
use std::{collections::{BTreeMap, HashMap}, time::Duration};

fn env(name: &str, default: f64) -> f64 { std::env::var(name).map_or(default, |v| v.parse().unwrap()) }
fn ms(n: u64) -> Time { Time(Duration::from_millis(n)) }
fn mix(x: u64) -> u64 { let x = (x ^ x >> 31).wrapping_mul(0x9e37_79b9_7f4a_7c15); (x ^ x >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 8 }
const RATIO: f64 = 0.71;
const RATE: u64 = 50_000_000;
type Ev = Box<dyn FnOnce(&mut W)>;
struct Run { left: f64, all: f64, object: u64 }
struct Server { host: usize, sched: Scheduler<usize>, holders: Holders, wait: HashMap<(usize, TransferId), (f64, u64)>, run: BTreeMap<usize, BTreeMap<(Time, TransferId), Run>>, done: HashMap<(usize, TransferId), f64>, unread: HashMap<usize, f64>, reads: HashMap<u64, f64>, busy: f64 }
struct Client { m: Machine, host: usize, tenant: u128, jobs: HashMap<TransferId, (usize, Job)>, calls: HashMap<CallId, (usize, usize)>, claims: HashMap<(CallId, usize), (u64, u64, u64)> }
#[derive(Default)]
struct Req { at: u64, client: usize, blocks: Vec<u64>, size: u64, found: usize, hits: usize, open: usize, ended: u64, waits: Waits, local: u64 }
struct Bulk { from: usize, to: usize, left: f64, then: Option<Ev> }
struct W { placed: HashMap<u64, (Vec<usize>, bool)>, child: HashMap<u64, u64>, turn: Vec<f64>, now: u64, n: usize, hosts: usize, ev: BTreeMap<(u64, u64), Ev>, seq: u64, servers: Vec<Server>, clients: Vec<Client>, reqs: Vec<Req>, objects: HashMap<u64, (u64, Vec<usize>)>, caches: Vec<Ledger>, bulk: Vec<Bulk>, cap: Vec<f64>, sat: Vec<bool>, used: Vec<f64>, rates: HashMap<(usize, usize), f64>, no_rate: bool, copies: usize, admit: f64, sent: [f64; 2] }
fn addr(s: usize) -> Address { format!("s{s}:1").as_str().into() }
fn server_of(a: &Address) -> usize { a.as_str()[1..a.as_str().len() - 2].parse().unwrap() }
fn num(b: [u8; 16]) -> u64 { u128::from_be_bytes(b) as u64 }
fn name(o: u64) -> [u8; 16] { (o as u128).to_be_bytes() }
fn pages(b: f64) -> u32 { (b / 32768.0).ceil() as u32 }
const T: Ticket = Ticket { sharer: 0, serial: 0 };

impl Server { fn unfinished(&self, now: Time) -> u64 { if knob!("IDEAL", 0) > 0.0 { self.done.values().sum::<f64>() as u64 } else { self.sched.unfinished_bytes(now, 0) } } }
impl W {
    fn after(&mut self, d: u64, f: impl FnOnce(&mut W) + 'static) { self.seq += 1; self.ev.insert((self.now + d, self.seq), Box::new(f)); }
    fn delay(&self, from: usize, to: usize) -> u64 { 1 + 6 * (self.sat[2 * from] as u64 + self.sat[2 * to + 1] as u64) }
    fn to_server(&mut self, c: usize, s: usize, f: impl FnOnce(&mut W) + 'static) { let d = self.delay(self.clients[c].host, self.servers[s].host); self.after(d, f) }
    /// Behind the chunks in the session's socket.
    fn to_client(&mut self, s: usize, c: usize, f: impl FnOnce(&mut Machine, Time) + 'static) {
        let ahead: f64 = self.servers[s].run.get(&c).map_or(0.0, |r| r.values().filter(|r| r.left < r.all).map(|r| r.left).sum());
        let d = self.delay(self.servers[s].host, self.clients[c].host) + (ahead.min(1e6) / self.rates.get(&(s, c)).copied().unwrap_or(1e5)) as u64;
        self.after(d, move |w| w.drive(c, f))
    }
    fn holds(&self, host: usize, o: u64) -> bool { self.caches[host].get(&name(o)).is_some_and(|e| e.segment != Segment::Claimed) }
    fn claim(&mut self, host: usize, o: u64, size: u64, share: u32) -> bool {
        let (l, p) = (&mut self.caches[host], pages(size as f64));
        if l.get(&name(o)).is_some() || !l.has_room_for(p, share) || size as f64 > self.admit { return false; }
        l.apply(Le::Claim { name: name(o), ticket: T, pages: p });
        l.get(&name(o)).is_some()
    }
    fn finish(&mut self, host: usize, o: u64, size: u64) { self.caches[host].apply(Le::Finish { name: name(o), ticket: T, pages: pages(size as f64 * RATIO) }) }
    fn homes(&mut self, r: usize, i: usize) -> Vec<usize> {
        let b = self.reqs[r].blocks.clone();
        if let Some((h, _)) = self.placed.get(&b[i]) { return h.clone(); }
        let is_branch = i > 0 && *self.child.entry(b[i - 1]).or_insert(b[i]) != b[i];
        let mut earlier = vec![];
        for k in (0..i).rev().filter(|_| !is_branch) { let Some((h, forks)) = self.placed.get(&b[k]) else { break }; earlier.push(h[0]); if *forks { break } }
        let mut stripe = kvkeep_space::Stripe::new((self.n.isqrt() as f64 * knob!("WIDE", 1)) as usize, earlier.into_iter());
        if self.reqs[r].size as f64 >= knob!("BIG", 1e12) { stripe.take_turns() }
        let h = match stripe.next() {
            kvkeep_space::Next::On(h) => h,
            kvkeep_space::Next::Apart(not) => (0..self.n).filter(|x| !not.contains(x)).min_by(|a, b| self.turn[*a].total_cmp(&self.turn[*b])).unwrap(),
        };
        self.turn[h] += self.reqs[r].size as f64 / (1.0 - knob!("SHUN", 0.5) * self.servers[h].busy.min(0.99));
        let all: Vec<_> = (0..self.copies).map(|k| (h + k * (1 + mix(b[i]) as usize % (self.n - 1))) % self.n).collect();
        self.placed.insert(b[i], (all.clone(), is_branch));
        all
    }
    fn drive(&mut self, c: usize, f: impl FnOnce(&mut Machine, Time)) { f(&mut self.clients[c].m, ms(self.now)); self.effects(c) }
    fn effects(&mut self, c: usize) {
        let host = self.clients[c].host;
        for e in self.clients[c].m.take_effects() {
            match e {
                Effect::Send(conn, ToMaster::Request(id, Request::Lookup(l)) | ToMaster::Relay(relay::Relay { id, request: Request::Lookup(l), .. })) => {
                    let mut found = vec![];
                    for k in &l.keys {
                        let Some((size, at)) = self.objects.get(&num(k.0)) else { found.push(Found::Miss); if l.prefix { break } else { continue } };
                        let copies = at.iter().map(|&s| CopyAt { namespace: (s as u128).into(), address: addr(s), generation: <_>::default(), rack: RackId::NONE }).collect();
                        found.push(Found::Hit(Stored { first: 0, count: 1, object: ObjectId(k.0), size: *size, copies, has_hidden_copies: false, is_packed: false }));
                    }
                    let d = self.delay(host, host) + 1;
                    self.after(d, move |w| w.drive(c, |m, now| m.received(now, conn, FromMaster::Reply(id, Reply::Found(found)))));
                }
                Effect::TryLocalCache(call, objects, _) => {
                    let mut t = 0.0;
                    for (buffer, b) in objects {
                        let (o, hit) = (num(b.object.0), self.holds(host, num(b.object.0)));
                        if hit { self.caches[host].apply(Le::Use { name: name(o) }); t += b.bytes() as f64 / 4e6; let r = self.clients[c].calls[&call].0; self.reqs[r].local += b.bytes(); }
                        else { let got = self.claim(host, o, b.bytes(), 2); self.clients[c].claims.insert((call, buffer), (o, b.bytes(), if got { 1 } else { 0 })); }
                        self.after(if hit { 1 + t as u64 } else { 0 }, move |w| w.drive(c, |m, now| m.tried_local_cache(now, call, buffer..buffer + 1, hit)));
                    }
                }
                Effect::LeaveLocalCache(call, buffers) => for b in buffers {
                    if let Some((o, size, got)) = self.clients[c].claims.remove(&(call, b)) && got % 2 == 1 {
                        if got / 4 >= size { self.finish(host, o, size) } else { self.caches[host].apply(Le::Discard { name: name(o), ticket: T }) }
                    }
                },
                Effect::Start(job) => {
                    let (s, begin) = (server_of(job.node.as_ref().unwrap()), job.begin.clone());
                    self.clients[c].jobs.insert(begin.id, (s, job));
                    self.to_server(c, s, move |w| w.serve(s, c, begin));
                }
                Effect::Stop(id) => if let Some((s, _)) = self.clients[c].jobs.remove(&id) { self.to_server(c, s, move |w| w.end(s, c, id, false)) },
                Effect::Ping(a) => self.after(5, move |w| w.drive(c, |m, _| m.heard(&a, Sign::Pong))),
                Effect::Tell(a, news) => { let (s, t) = (server_of(&a), self.clients[c].tenant); self.to_server(c, s, move |w| w.servers[s].holders.hear(t.into(), news)) }
                Effect::Waited(call, waits) => { let r = self.clients[c].calls[&call].0; self.reqs[r].waits += waits }
                Effect::Done(call, outcome) => { let (r, first) = self.clients[c].calls.remove(&call).unwrap(); let o = outcome.unwrap(); self.done(r, first, o) }
                _ => {}
            }
        }
    }
    fn serve(&mut self, s: usize, c: usize, b: Begin) {
        if !self.clients[c].jobs.contains_key(&b.id) { return; }
        let (now, t, id, o) = (ms(self.now), self.clients[c].tenant.into(), b.id, num(b.request.blocks().object.0));
        let (bytes, host) = (b.bytes() as f64 * RATIO, self.servers[s].host);
        let rate = self.cap[2 * host] / 1e3;
        let backlog = |sv: &Server| Backlog { micros: (sv.unfinished(now) as f64 / rate) as u32, own_micros: (bytes / rate) as u32 };
        if s >= self.n {
            if !self.holds(host, o) { return self.refuse(s, c, id, Refusal::Absent); }
            self.caches[host].apply(Le::Use { name: name(o) });
        } else if b.may_refer {
            let sv = &mut self.servers[s];
            let others = sv.unfinished(now).saturating_sub(sv.unread.get(&c).copied().unwrap_or(0.0) as u64);
            if sv.holders.is_busy(now, b.bytes(), others) && let peers = sv.holders.of(t, b.request.blocks().object, 0..1) && !peers.is_empty() {
                let backlog = backlog(sv);
                return self.to_client(s, c, move |m, now| m.referred(now, id, backlog, peers));
            }
        }
        let sv = &mut self.servers[s];
        *sv.reads.entry(o).or_default() += b.bytes() as f64 / b.request.blocks().bytes() as f64;
        sv.wait.insert((c, id), (bytes, o));
        sv.done.insert((c, id), bytes);
        *sv.unread.entry(c).or_default() += bytes;
        if knob!("IDEAL", 0) > 0.0 { sv.wait.remove(&(c, id)); sv.run.entry(c).or_default().insert((now + time_for(b.bytes_ahead), id), Run { left: bytes, all: bytes, object: o }); return; }
        sv.sched.begin(now, Some(t), &c, 0, &b, bytes as u64);
        self.decide(s);
        if self.servers[s].wait.contains_key(&(c, id)) { let backlog = backlog(&self.servers[s]); self.to_client(s, c, move |m, now| m.queued(now, id, backlog)) }
    }
    fn refuse(&mut self, s: usize, c: usize, id: TransferId, why: Refusal) {
        self.after(0, move |w| { w.clients[c].jobs.remove(&id); });
        self.to_client(s, c, move |m, now| m.transferred(now, id, Err(Failure::Refused(why))))
    }
    fn forget(&mut self, s: usize, c: usize, id: TransferId) {
        let sv = &mut self.servers[s];
        sv.wait.remove(&(c, id));
        if let Some(b) = sv.done.remove(&(c, id)) { *sv.unread.get_mut(&c).unwrap() -= b }
        if let Some(r) = sv.run.get_mut(&c) { r.retain(|k, _| k.1 != id); if r.is_empty() { sv.run.remove(&c); } }
    }
    fn end(&mut self, s: usize, c: usize, id: TransferId, whole: bool) { self.forget(s, c, id); self.servers[s].sched.end(ms(self.now), &c, 0, id, whole); self.decide(s) }
    fn decide(&mut self, s: usize) {
        for d in self.servers[s].sched.take_decisions() {
            match d {
                Decision::Start(c, id, due, _) => { let sv = &mut self.servers[s]; if let Some((all, object)) = sv.wait.remove(&(c, id)) { sv.run.entry(c).or_default().insert((due, id), Run { left: all, all, object }); } }
                Decision::Refuse(c, id) => { self.forget(s, c, id); self.refuse(s, c, id, Refusal::Overloaded) }
            }
        }
    }
    fn terms(&self, r: usize) -> (Duration, Option<Recompute>) {
        let q = &self.reqs[r];
        let spent = Duration::from_millis(self.now - q.at);
        let bytes = q.size * if q.found > 0 { q.found } else { q.blocks.len() } as u64;
        let timeout = Duration::from_millis(if self.no_rate { 100 + bytes * 1000 / RATE } else { 3000 });
        (timeout.saturating_sub(spent), (!self.no_rate || knob!("IMPLY", 0) > 0.0).then(|| Recompute { spent, ..Recompute::at(RATE.try_into().unwrap()) }))
    }
    fn begin(&mut self, r: usize) {
        let (c, stream, (timeout, rate)) = (self.reqs[r].client, Stream::default(), self.terms(r));
        let keys = self.reqs[r].blocks.iter().map(|&b| KeyDigest(name(b))).collect();
        let call = self.clients[c].m.start_in(ms(self.now), 0, Call::LocatePrefix { keys, stream: Some(stream.clone()) }, timeout, rate).unwrap();
        STREAMS.with_borrow_mut(|s| s.insert(r, stream));
        self.clients[c].calls.insert(call, (r, 0));
        self.drive(c, |_, _| {});
    }
    fn done(&mut self, r: usize, first: usize, outcome: Outcome) {
        let (c, size) = (self.reqs[r].client, self.reqs[r].size);
        match outcome {
            Outcome::Identified(found) => {
                let all: Vec<_> = found.into_iter().map_while(Result::ok).collect();
                (self.reqs[r].found, self.reqs[r].hits) = (all.len(), all.len());
                let (batch, stream) = (((32 << 20) / size).max(1) as usize, STREAMS.with_borrow_mut(|s| s.remove(&r).unwrap()));
                for (k, part) in all.chunks(batch).enumerate() {
                    let (first, (timeout, rate)) = (k * batch, self.terms(r));
                    let rate = rate.map(|x| Recompute { bytes_before: first as u64 * size, bytes_after: (all.len() - first - part.len()) as u64 * size, ..x });
                    let call = Call::ReadPrefix { locations: part.to_vec(), capacities: vec![size; part.len()], stream: Some((stream.clone(), first)) };
                    let call = self.clients[c].m.start_in(ms(self.now), 0, call, timeout, rate).unwrap();
                    self.clients[c].calls.insert(call, (r, first));
                    self.reqs[r].open += 1;
                }
                self.after(0, move |w| w.drive(c, |_, _| {}));
            }
            Outcome::Answers(a) => { let q = &mut self.reqs[r]; q.open -= 1; if let Some(gap) = a.iter().position(|a| !a.is_hit()) { q.hits = q.hits.min(first + gap) } }
            _ => unreachable!(),
        }
        if self.reqs[r].open > 0 { return; }
        self.reqs[r].ended = self.now + 2;
        let (hits, all) = (self.reqs[r].hits, self.reqs[r].blocks.len());
        self.after(((all - hits) as u64 * size) / 2_000_000, move |w| for i in hits..all {
            let (o, from, homes) = (w.reqs[r].blocks[i], w.clients[c].host, w.homes(r, i));
            if w.objects.contains_key(&o) || w.bulk.iter().filter(|b| b.from == from).map(|b| b.left).sum::<f64>() > 200e6 { continue; }
            for (k, &to) in homes.clone().iter().enumerate() {
                let homes = homes.clone();
                let then: Ev = Box::new(move |w| if k == 0 {
                    w.objects.entry(o).or_insert((size, homes.clone()));
                    if w.claim(from, o, size, 1) { w.finish(from, o, size) }
                    let news = HolderNews { object: ObjectId(name(o)), first: 0, count: 1, holding: vec![addr(w.n + c).into()], gone: vec![] };
                    for &s in &homes { w.servers[s].holders.hear(w.clients[c].tenant.into(), news.clone()) }
                });
                w.bulk.push(Bulk { from, to, left: size as f64 * RATIO, then: Some(then) });
            }
        });
    }
    fn step(&mut self) {
        while let Some(e) = self.ev.first_entry().filter(|e| e.key().0 <= self.now) { e.remove()(self) }
        for c in 0..self.clients.len() {
            if self.clients[c].m.wake_at().is_some_and(|at| at <= ms(self.now)) {
                let Client { m, jobs, .. } = &mut self.clients[c];
                jobs.values().for_each(|(s, _)| m.heard(&addr(*s), Sign::Progress));
                self.drive(c, |m, now| m.tick(now));
            }
        }
        if self.now % 50 == 0 { for s in 0..self.servers.len() { self.servers[s].sched.tick(ms(self.now)); self.decide(s) } }
        if self.now % 200 == 0 { self.spares() }
        let mut flows: Vec<(usize, usize, Result<(usize, usize), usize>)> = vec![];
        for (s, sv) in self.servers.iter().enumerate() { let mut cs: Vec<_> = sv.run.iter().map(|(c, r)| (r.keys().next().map(|k| k.0), *c)).collect(); cs.sort();
            if knob!("IDEAL", 0) == 2.0 { cs.truncate(knob!("TURNS", 2) as usize) }
            for (_, c) in cs { flows.push((2 * sv.host, 2 * self.clients[c].host + 1, Ok((s, c)))) } }
        let mut seen = std::collections::HashSet::new();
        for (i, b) in self.bulk.iter().enumerate() { if seen.insert((b.from, b.to)) { flows.push((2 * b.from, 2 * b.to + 1, Err(i))) } }
        let (mut rate, mut left, mut count) = (vec![-1.0; flows.len()], self.cap.clone(), vec![0u32; 2 * self.hosts]);
        if knob!("IDEAL", 0) == 1.0 {
            let mut order: Vec<_> = flows.iter().enumerate().filter_map(|(i, f)| f.2.ok().map(|(s, c)| (self.servers[s].run[&c].keys().next().map(|k| k.0), i))).collect(); order.sort();
            let saving: std::collections::HashSet<_> = flows.iter().filter(|f| f.2.is_err()).flat_map(|f| [f.0, f.1]).collect();
            for (_, i) in order { let f = &flows[i]; let free = |l: usize| (left[l] - if saving.contains(&l) { self.cap[l] / 2.0 } else { 0.0 }).max(0.0); rate[i] = free(f.0).min(free(f.1)); left[f.0] -= rate[i]; left[f.1] -= rate[i]; }
        }
        let weight: Vec<u32> = flows.iter().map(|f| match f.2 { Ok((s, c)) => self.servers[s].run[&c].iter().next().map_or(1, |(k, r)| {
            let big = self.objects[&r.object].0 as f64 >= knob!("WSIZE", 0);
            if big && (k.0.0.as_millis() as f64) < self.now as f64 + knob!("WURG", 1e6) { knob!("W", 1) as u32 } else { 1 } }), _ => 1 }).collect();
        flows.iter().zip(&rate).zip(&weight).filter(|((_, r), _)| **r < 0.0).for_each(|((f, _), w)| { count[f.0] += w; count[f.1] += w });
        while let Some(l) = (0..count.len()).filter(|&l| count[l] > 0).min_by(|&a, &b| (left[a] / count[a] as f64).total_cmp(&(left[b] / count[b] as f64))) {
            let share = left[l] / count[l] as f64;
            for (i, f) in flows.iter().enumerate() { if rate[i] < 0.0 && (f.0 == l || f.1 == l) { rate[i] = share * weight[i] as f64; for x in [f.0, f.1] { left[x] -= rate[i]; count[x] -= weight[i] } } }
        }
        for l in 0..left.len() { self.sat[l] = left[l] < 1.0; self.used[l] += 1.0 - left[l] / self.cap[l]; }
        for s in 0..self.n { let sv = &mut self.servers[s]; sv.busy = sv.busy * 0.999 + 0.001 * (1.0 - left[2 * s] / self.cap[2 * s]) }
        self.rates.clear();
        for (f, mut r) in flows.into_iter().zip(rate) {
            let (s, c) = match f.2 { Ok(x) => x, Err(i) => { self.bulk[i].left -= r; continue } };
            self.rates.insert((s, c), r.max(5e4));
            self.sent[(s >= self.n) as usize] += r;
            while r > 0.0 && let Some(runs) = self.servers[s].run.get_mut(&c) {
                let Some(mut e) = runs.first_entry() else { self.servers[s].run.remove(&c); break };
                let (id, x) = (e.key().1, e.get_mut());
                let (before, moved, o) = (x.all - x.left, r.min(x.left), x.object);
                x.left -= moved; r -= moved;
                let (began, ended) = (before < 186e3 && x.all - x.left >= 186e3, x.left <= 0.0);
                if ended { e.remove(); }
                let d = self.delay(self.servers[s].host, self.clients[c].host);
                if began { self.after(d, move |w| {
                    let Some((_, job)) = w.clients[c].jobs.get(&id) else { return };
                    let (key, host) = ((job.call, job.buffer), w.clients[c].host);
                    if let Some(&(_, size, got)) = w.clients[c].claims.get(&key) && got % 4 == 0 { let got = got + if w.claim(host, o, size, 1) { 1 } else { 2 }; w.clients[c].claims.insert(key, (o, size, got)); }
                    if s >= w.n { w.caches[host].apply(Le::Borrow { name: name(o) }) }
                    w.drive(c, |m, now| m.flowing(now, id)) }) }
                if ended { self.after(d, move |w| if let Some((_, job)) = w.clients[c].jobs.remove(&id) {
                    if let Some(claim) = w.clients[c].claims.get_mut(&(job.call, job.buffer)) { claim.2 += 4 * job.begin.bytes() }
                    w.to_server(c, s, move |w| w.end(s, c, id, true));
                    w.drive(c, |m, now| m.transferred(now, id, Ok(())));
                }) }
            }
            if self.servers[s].run.get(&c).is_some_and(|r| r.is_empty()) { self.servers[s].run.remove(&c); }
        }
        for b in self.bulk.extract_if(.., |b| b.left <= 0.0).collect::<Vec<_>>() { b.then.unwrap()(self) }
        self.now += 1;
    }
    fn spares(&mut self) {
        for s in 0..self.n {
            self.servers[s].reads.retain(|_, r| { *r *= 0.96; *r > 0.2 });
            let mut hot: Vec<_> = self.servers[s].reads.iter().filter(|(_, r)| **r >= knob!("HOT", 4)).map(|(o, r)| (*r, *o)).collect();
            hot.sort_by(|a, b| b.partial_cmp(a).unwrap());
            if knob!("EXTRA", 0) > 0.0 && self.servers[s].busy < knob!("EXTRA", 0) && !self.bulk.iter().any(|b| b.from == s) {
                let mut warm: Vec<_> = self.servers[s].reads.iter().filter(|(o, r)| **r > 0.5 && self.objects[*o].1.len() == 1).map(|(o, r)| (*r, *o)).collect();
                warm.sort_by(|a, b| b.partial_cmp(a).unwrap());
                let mut budget = 10e6;
                for (_, o) in warm { if budget < 0.0 { break } let (size, to) = (self.objects[&o].0, (s + 1 + mix(o) as usize % (self.n - 1)) % self.n); budget -= size as f64;
                    self.bulk.push(Bulk { from: s, to, left: size as f64 * RATIO, then: Some(Box::new(move |w| { let at = &mut w.objects.get_mut(&o).unwrap().1; if !at.contains(&to) { at.push(to) } })) }); }
            }
            if self.servers[s].busy < knob!("SAT", 0.7) || self.bulk.iter().any(|b| b.from == s) { continue; }
            for (_, o) in hot.into_iter().take(4) {
                let (size, at) = self.objects[&o].clone();
                let Some(to) = (0..self.n).filter(|x| !at.contains(x) && at.len() < 8 && self.servers[*x].busy < self.servers[s].busy - 0.1).min_by(|a, b| self.servers[*a].busy.total_cmp(&self.servers[*b].busy)) else { continue };
                *self.servers[s].reads.get_mut(&o).unwrap() /= 2.0;
                self.bulk.push(Bulk { from: s, to, left: size as f64 * RATIO, then: Some(Box::new(move |w| { let at = &mut w.objects.get_mut(&o).unwrap().1; if !at.contains(&to) { at.push(to) } })) });
            }
        }
    }
}
thread_local!(static STREAMS: std::cell::RefCell<HashMap<usize, Stream>> = Default::default());

fn run(seed: u64) -> Vec<f64> {
    let (n, machines, mixed, rate, secs, surge) = (env("N", 16.0) as usize, 2 * env("N", 16.0) as usize, env("MIXED", 1.0) > 0.0, env("R", 72.0), env("SECS", 30.0) as u64, env("SURGE", 1.0));
    let tenants = if mixed { 3 } else { 1 };
    let server = |host| Server { host, sched: Scheduler::new(1), holders: Holders::new(1), wait: <_>::default(), run: <_>::default(), done: <_>::default(), unread: <_>::default(), reads: <_>::default(), busy: 0.0 };
    let hosts = n + machines;
    let mut w = W { placed: <_>::default(), child: <_>::default(), turn: vec![0.0; n], now: 0, n, hosts, ev: <_>::default(), seq: 0, servers: (0..n).map(server).collect(), clients: vec![], reqs: vec![], objects: <_>::default(), caches: vec![], bulk: vec![], cap: vec![env("LINK", 116e3); 2 * hosts], sat: vec![false; 2 * hosts], used: vec![0.0; 2 * hosts], rates: <_>::default(), no_rate: env("NORATE", 0.0) > 0.0, copies: env("COPIES", 1.0) as usize, admit: env("ADMIT", 1e12), sent: [0.0; 2] };
    for h in 0..hosts { w.cap[2 * h] *= if h < n { env("NX", 1.0) } else { env("PX", 1.0) }; w.cap[2 * h + 1] *= env("WX", 1.0) }
    for _ in 0..hosts { let mut l = Ledger::default(); l.apply(Le::Resize { pages: 3100 }); w.caches.push(l) }
    for c in 0..machines * tenants {
        let mut m = Machine::new(Settings::default(), [(c as u64 + seed) as u8; 32]);
        m.use_local_cache(); m.serve_peers_at(addr(n + c));
        let announce = Announce { cluster: Some(1.into()), leads: Some(Epoch(1)), sender: "m:1".into(), masters: vec![], left_behind: vec![], ticket: None, voters: vec![], abstains: false, purged: None, history: None };
        m.received(ms(0), ConnectionId(0), FromMaster::Announce(announce));
        w.clients.push(Client { m, host: n + c % machines, tenant: (c / machines) as u128, jobs: <_>::default(), calls: <_>::default(), claims: <_>::default() });
        w.servers.push(server(n + c % machines));
    }
    let shape = kvkeep_traffic::Shape { kind: Kind::Mixed, seed, sessions: 25 * n as u32, requests_per_second: rate * n as f64 / 16.0, burstiness: 1.0, max_blocks: 64, tenants: mixed.then_some(3), tenant_skew: 0.0 };
    let (prefill, warm, mut start) = (250 * n, 5000, 0);
    let third = secs * 1000 / 3;
    for (i, q) in Generator::new(shape).filter(|q| !q.blocks.is_empty()).enumerate() {
        let t: usize = q.tenant.as_ref().map_or(0, |t| t[7..].parse().unwrap());
        let (size, mut blocks) = ([2_000_000u64, 8_000_000, 40_000_000][t], vec![]);
        for (k, b) in q.blocks.iter().enumerate() { let filled = ((k as u64 + 1) * 2_000_000 / size) as usize; blocks.extend((blocks.len()..filled).map(|p| b.wrapping_add(p as u64))) }
        if blocks.is_empty() { blocks.extend(q.blocks.last()) }
        if i < prefill { start = q.at.as_millis() as u64 }
        let steady = (q.at.as_millis() as u64 - start) as f64;
        let surging = (steady - (warm + third) as f64).clamp(0.0, third as f64 * surge);
        let at = (steady - surging + surging / surge) as u64;
        if at > warm + secs * 1000 { break; }
        w.reqs.push(Req { at, client: t * machines + i % machines, blocks, size, ..Req::default() });
        if i < prefill && knob!("EXTRA", 0) > 0.0 { for o in w.reqs[i].blocks.clone() { if let Some((_, at)) = w.objects.get_mut(&o) && at.len() == 1 { at.push((at[0] + 1 + mix(o) as usize % (n - 1)) % n) } } }
        if i < prefill { for k in 0..w.reqs[i].blocks.len() { let h = w.homes(i, k); w.objects.entry(w.reqs[i].blocks[k]).or_insert((size, h)); } } else { w.after(at, move |w| w.begin(i)) }
    }
    while w.now < warm + secs * 1000 + 3200 {
        if w.now == warm { w.used.fill(0.0); w.sent = [0.0; 2] }
        if w.now == warm + secs * 500 && env("SLOW", 0.0) > 0.0 { w.cap[0] = env("SLOW", 0.0) * 1e3; w.cap[1] = w.cap[0] }
        w.step()
    }
    let reqs: Vec<_> = w.reqs.iter().filter(|q| q.at >= warm).collect();
    let on = |q: &Req| { let b = q.hits as u64 * q.size; if q.ended - q.at <= 100 + b * 1000 / RATE { b as f64 } else { 0.0 } };
    let found = |q: &Req| (q.found as u64 * q.size) as f64;
    let sum = |f: &dyn Fn(&Req) -> f64, keep: &dyn Fn(&Req) -> bool| reqs.iter().filter(|q| keep(q)).map(|q| f(q)).sum::<f64>();
    let share = |keep: &dyn Fn(&Req) -> bool| 100.0 * sum(&on, keep) / sum(&found, keep).max(1.0);
    let all = sum(&found, &|_| true);
    let link = |hosts: std::ops::Range<usize>, way: usize| 100.0 * hosts.clone().map(|h| w.used[2 * h + way]).sum::<f64>() / hosts.len() as f64 / (secs * 1000) as f64;
    let mut times: Vec<_> = reqs.iter().map(|q| q.ended - q.at).collect(); times.sort();
    let mut out = vec![share(&|_| true), share(&|q| q.size == 2_000_000), share(&|q| q.size == 8_000_000), share(&|q| q.size == 40_000_000),
        100.0 * sum(&|q| (q.hits as u64 * q.size) as f64 - on(q), &|_| true) / all, 100.0 * sum(&|q| q.local as f64, &|_| true) / all, 100.0 * w.sent[1] / RATIO / all,
        link(0..n, 0), link(n..hosts, 1), link(n..hosts, 0), times[times.len() / 2] as f64, times[times.len() * 99 / 100] as f64];
    let lost = sum(&|q| found(q) - on(q), &|_| true).max(1.0);
    for wait in Wait::ALL { out.push(100.0 * sum(&|q| (found(q) - on(q)) * q.waits[wait].as_secs_f64() * 1e3 / (q.ended - q.at) as f64, &|_| true) / lost) }
    for k in 0..3 { out.push(sum(&on, &|q| (q.at - warm) / third == k) / third as f64 / 1e6) }
    out.push(share(&|q| q.at >= warm + 2 * third + 2000));
    if env("V", 0.0) > 0.0 {
        println!("nodes {:.0?}", (0..n).map(|h| link(h..h + 1, 0)).collect::<Vec<_>>());
        for size in [2u64, 8, 40] { for (a, b) in [(0, 20), (20, 45), (45, 90), (90, 200)] { let k = |q: &Req| q.size == size * 1000000 && (a as f64 * 1e6..b as f64 * 1e6).contains(&found(q)); println!("{size} {a}-{b}: {:.1}% of bytes, on {:.1} n {}", 100.0 * sum(&found, &k) / all, share(&k), sum(&|_| 1.0, &k)) } }
        for q in reqs.iter().filter(|q| on(q) < found(q)).take(40) { println!("{} c{} {}x{} hits {} ms {} {:?} {:?}", q.at, q.client % machines, q.found, q.size / 1000000, q.hits, q.ended - q.at, Wait::ALL.map(|x| q.waits[x].as_millis()), q.blocks[..q.found.min(4)].iter().map(|o| w.objects[o].1.clone()).collect::<Vec<_>>()) }
    }
    out
}

fn main() {
    let (first, seeds) = (env("SEED", 1.0) as u64, env("SEEDS", 3.0) as u64);
    let all: Vec<_> = (first..first + seeds).map(|s| std::thread::spawn(move || run(s))).collect::<Vec<_>>().into_iter().map(|t| t.join().unwrap()).collect();
    let m: Vec<f64> = (0..all[0].len()).map(|i| all.iter().map(|r| r[i]).sum::<f64>() / seeds as f64).collect();
    println!("on {:.1} {:.1?} sizes {:.1?} late {:.1} local {:.0} peer {:.0} links {:.0?} ms {:.0?} why {:.0?} GB/s {:.2?} end {:.1}", m[0], all.iter().map(|r| r[0]).collect::<Vec<_>>(), &m[1..4], m[4], m[5], m[6], &m[7..10], &m[10..12], &m[12..19], &m[19..22], m[22]);
}

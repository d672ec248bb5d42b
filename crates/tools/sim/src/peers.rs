//! Workers that serve each other, at their worst. Nodes keep the production list of holders, and also name hosts that never
//! had the object: other tenants' workers, dead ones and nodes. A peer may lack the object, evict it while it sends it, damage
//! it, send another's or the wrong range of it, or crawl. The faults that kill, restart, freeze and cut off clients do the same to peers.

use std::{ops::Range, time::Duration};

use kvkeep_protocol::{
    Address, Blocks, Principal,
    data::{Backlog, Begin, ChunkHeader, DataRequest, HolderNews, Refusal, TransferId},
    probe,
};
use rand::{Rng, seq::IteratorRandom};

use crate::{
    transfers::chunks_of,
    world::{HostId, World, address, host_at},
};

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    None,
    Evicts,
    Damages,
    /// Sends another object's chunk, with that object's checksum, as a worker of another cluster would. Of several
    /// blocks, it sends the next one's.
    Mistakes,
    Crawls,
    /// Alters an encrypted chunk, and gives it the right checksum.
    Forges,
    /// Sends a sound chunk of the block, from outside the range that was asked for.
    Strays,
}

impl World {
    pub fn tell_node(&mut self, client: HostId, node: &Address, news: HolderNews) {
        assert!(news.is_well_formed(), "a node would close the session for {news:?}");
        let (node, tenant) = (host_at(node), self.tenant_of(client));
        let hear = move |world: &mut World| world.server(node).holders.hear(tenant, news);
        self.send(client, self.process(node), Duration::ZERO, hear);
    }

    /// Whether the node has referred this read to peers. It counts as busy two times in three.
    pub fn refer(&mut self, node: HostId, principal: &Principal, begin: &Begin) -> bool {
        let (DataRequest::Read(read), &Principal::Tenant(tenant)) = (&begin.request, principal) else { return false };
        // The final audit is of the nodes' copies.
        if !(begin.may_refer && self.plan.peers && self.stormy && self.rng.random_ratio(2, 3)) {
            return false;
        }
        let mut peers = self.server(node).holders.of(tenant, read.blocks.object, read.blocks.places());
        let anyone = self.node_hosts().chain(self.client_hosts()).choose(&mut self.rng).expect("there are hosts");
        if peers.iter().all(|peer| peer.address != address(anyone)) {
            peers.insert(self.rng.random_range(0..=peers.len()), address(anyone).into());
        }
        let backlog = Backlog { micros: self.rng.random_range(0..100_000), own_micros: 1000 };
        self.say_referred(begin.id, node, backlog, peers);
        true
    }

    /// It is a read's turn at a host that may have the object in its local cache.
    pub fn send_cached(
        &mut self,
        id: TransferId,
        host: HostId,
        reader: &Principal,
        blocks: &Blocks,
        chunks: Range<u32>,
    ) {
        if self.principal(host) != *reader {
            probe::reached("sim: asked a node or another tenant as a peer");
            return self.answer(id, host, Err(Refusal::Absent));
        }
        let held = self.local_cache.get(&blocks.object).cloned();
        let Some(body) = held.filter(|_| self.rng.random_ratio(3, 4)) else {
            return self.answer(id, host, Err(Refusal::Absent));
        };
        let body = chunks_of(&body, blocks);
        let forges = if self.plan.encrypts { Flaw::Forges } else { Flaw::None };
        let strays = if chunks.len() < body.len() { Flaw::Strays } else { Flaw::None };
        let flaws = [Flaw::Evicts, Flaw::Damages, Flaw::Mistakes, Flaw::Crawls, forges, strays, strays];
        let flaw = flaws.get(self.rng.random_range(0..20)).copied().unwrap_or(Flaw::None);
        let flawed_chunk = self.rng.random_range(chunks.clone());
        for index in chunks.clone() {
            let mut stored = body[index as usize].clone();
            let mut header = ChunkHeader::new(id, blocks, index, &stored);
            let mut delay = self.network_delay() * index;
            match if index == flawed_chunk { flaw } else { Flaw::None } {
                Flaw::None => {}
                Flaw::Evicts => {
                    probe::reached("sim: a peer evicted what it was sending");
                    return self.step(host, delay, move |world| world.answer(id, host, Err(Refusal::Absent)));
                }
                Flaw::Damages => {
                    probe::reached("sim: a peer sent a damaged chunk");
                    *stored.last_mut().expect("no chunk is empty") ^= 1;
                }
                Flaw::Mistakes if blocks.count() > 1 => {
                    let other = (index + blocks.shape().chunks_per_block()) % blocks.chunks();
                    stored = body[other as usize].clone();
                    header = ChunkHeader { index, ..ChunkHeader::new(id, blocks, other, &stored) };
                }
                Flaw::Mistakes => {
                    probe::reached("sim: a peer sent another object's chunk");
                    self.rng.fill(&mut stored[..]);
                    let other = Blocks { object: self.rng.random::<u128>().into(), ..blocks.clone() };
                    header = ChunkHeader::new(id, &other, index, &stored);
                }
                Flaw::Strays => {
                    probe::reached("sim: a peer sent a chunk of another range");
                    let other = chunks.end % body.len() as u32;
                    stored = body[other as usize].clone();
                    header = ChunkHeader::new(id, blocks, other, &stored);
                }
                Flaw::Forges => {
                    stored[0] ^= 1;
                    header = ChunkHeader::new(id, blocks, index, &stored);
                }
                Flaw::Crawls => {
                    probe::reached("sim: a peer crawled");
                    delay += self.up_to(Duration::from_secs(3));
                }
            }
            self.step(host, delay, move |world| world.send_chunk(host, header, stored));
        }
    }
}

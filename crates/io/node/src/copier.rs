//! Carries out the primary's orders to copy an object from another node, or to move one within its disk.
//!
//! A put waits for its moves. So they don't use the link, and queue behind no copy that does.
//!
//! Copies share connections. A closed one holds its port for a minute, so one for each object would use up the machine's.

use std::{
    collections::VecDeque,
    error::Error,
    sync::{Arc, Mutex},
    time::Duration,
};

use kvkeep_net::Lane;
use kvkeep_node::CopyOrder;
use kvkeep_protocol::{
    Address, NamespaceId, Principal, TenantId,
    data::{Begin, DataRequest, FromNode, Read, Refusal, ToNode, TransferId},
    limits::CHUNK_BYTES,
    objects::CopyAt,
};
use tokio::{sync::Semaphore, time::timeout};

use crate::{
    buffer::SPAN, lane_threads::Spawner, read::Reading, shared::Shared, system::random_id, volume::CopyOrders,
    write::Writing,
};

const MAX_COPIERS: usize = 8;
/// How long a source may be silent before the next is tried.
const SOURCE_WAIT: Duration = Duration::from_secs(2);
const MAX_IDLE: usize = 2 * MAX_COPIERS;
/// The idle connections are closed once no order has come for this long.
const IDLE_LIMIT: Duration = Duration::from_secs(10);

type Failure = Box<dyn Error + Send + Sync>;

/// A session of one lane, which carries one read at a time.
struct Connection {
    address: Address,
    lane: Lane,
    reads: u64,
}

/// The connections that no copy is using, the longest idle first.
#[derive(Default)]
struct Idle(Mutex<VecDeque<Connection>>);

impl Idle {
    fn take(&self, address: &Address, tenant: TenantId) -> Option<Connection> {
        let mut idle = self.0.lock().unwrap();
        let may_serve = |peer: &Principal| *peer == Principal::Node || *peer == Principal::Tenant(tenant);
        let place = idle.iter().rposition(|it| it.address == *address && may_serve(&it.lane.peer))?;
        idle.remove(place)
    }

    fn keep(&self, connection: Connection) {
        let mut idle = self.0.lock().unwrap();
        if idle.len() == MAX_IDLE {
            idle.pop_front();
        }
        idle.push_back(connection);
    }
}

pub(crate) async fn keep_copying(shared: Arc<Shared>, mut orders: CopyOrders, threads: Spawner) {
    let [copiers, movers] = [(); 2].map(|()| Arc::new(Semaphore::new(MAX_COPIERS)));
    let idle = Arc::new(Idle::default());
    loop {
        let (namespace, order) = match timeout(IDLE_LIMIT, orders.recv()).await {
            Ok(Some(next)) => next,
            Ok(None) => return,
            Err(_) => {
                idle.0.lock().unwrap().clear();
                continue;
            }
        };
        let is_move = order.sources.iter().all(|source| is_own(&order, source));
        let turn = if is_move { &movers } else { &copiers }.clone().acquire_owned();
        let (shared, idle, threads) = (shared.clone(), idle.clone(), threads.clone());
        tokio::spawn(async move {
            let permit = turn.await;
            threads.spawn(async move {
                carry_out(&shared, &idle, namespace, &order).await;
                drop(permit);
            });
        });
    }
}

fn is_own(order: &CopyOrder, source: &CopyAt) -> bool {
    let grant = &order.write.grant;
    source.namespace == grant.namespace && source.address == grant.address
}

async fn carry_out(shared: &Arc<Shared>, idle: &Idle, namespace: NamespaceId, order: &CopyOrder) {
    let durable = copy(shared, idle, order).await;
    metrics::counter!("kvkeep_node_copies_total", "outcome" => if durable == Some(true) { "saved" } else { "failed" })
        .increment(1);
    if let Ok(volume) = shared.volume(namespace) {
        volume.step(|node, _| match durable {
            Some(durable) => node.finish_copy(order, durable),
            None => node.give_up_copy(order),
        });
    }
}

/// Says whether the copy is durable, unless its write never began.
async fn copy(shared: &Arc<Shared>, idle: &Idle, order: &CopyOrder) -> Option<bool> {
    for source in &order.sources {
        let mut writing = None;
        let fetched = match is_own(order, source) {
            true => read_own(shared, order, source, &mut writing).await,
            false => fetch(shared, idle, order, source, &mut writing).await,
        };
        match (fetched, writing) {
            (Ok(()), Some(writing)) => return Some(writing.finish().await.is_ok()),
            // A grant is good for one write, so only a source that has sent nothing can be followed by another.
            (_, Some(_)) => return Some(false),
            (outcome, None) => tracing::debug!(source = %source.address, ?outcome, "a source gave nothing to copy"),
        }
    }
    None
}

async fn read_own(
    shared: &Arc<Shared>,
    CopyOrder { tenant, write, .. }: &CopyOrder,
    source: &CopyAt,
    writing: &mut Option<Writing>,
) -> Result<(), Failure> {
    let read = Read { namespace: source.namespace, blocks: write.blocks.clone(), generation: source.generation };
    let reading = Reading::begin(shared, &Principal::Node, &read)?;
    for index in 0..reading.chunks() {
        let chunk = reading.chunk(index).await?;
        let writing = match writing {
            Some(writing) => writing,
            None => writing.insert(Writing::begin(shared, &Principal::Tenant(*tenant), write, SPAN)?),
        };
        writing.store_own(index, &chunk).await?;
    }
    Ok(())
}

async fn fetch(
    shared: &Arc<Shared>,
    idle: &Idle,
    order: &CopyOrder,
    source: &CopyAt,
    writing: &mut Option<Writing>,
) -> Result<(), Failure> {
    let mut kept = idle.take(&source.address, order.tenant);
    loop {
        let was_idle = kept.is_some();
        let mut connection = match kept.take() {
            Some(connection) => connection,
            None => Connection::open(shared, &source.address, order.tenant).await?,
        };
        match connection.read(shared, order, source, writing).await {
            Ok(answer) => {
                idle.keep(connection);
                return Ok(answer?);
            }
            // The source may have closed it, or restarted, while it was idle.
            Err(_) if was_idle && writing.is_none() => {}
            Err(failure) => return Err(failure),
        }
    }
}

impl Connection {
    async fn open(shared: &Shared, address: &Address, tenant: TenantId) -> Result<Self, Failure> {
        let mut lane = timeout(SOURCE_WAIT, shared.endpoint.connect_data(address, tenant)).await??;
        lane.sender.send(&ToNode::Join { session: random_id()?, lane: 0 }).await?;
        Ok(Self { address: address.clone(), lane, reads: 0 })
    }

    /// After a refusal the connection can be used again, and after a failure it can't.
    async fn read(
        &mut self,
        shared: &Arc<Shared>,
        order @ CopyOrder { tenant, write, .. }: &CopyOrder,
        source: &CopyAt,
        writing: &mut Option<Writing>,
    ) -> Result<Result<(), Refusal>, Failure> {
        self.reads += 1;
        let (lane, id) = (&mut self.lane, TransferId(self.reads));
        let read = Read { namespace: source.namespace, blocks: write.blocks.clone(), generation: source.generation };
        let (request, time_left_ms) = (DataRequest::Read(read), order.time_left_ms());
        let begin = Begin { id, call: id.0, bytes_ahead: 0, time_left_ms, may_refer: false, request, range: None };
        lane.sender.send(&ToNode::Begin(begin)).await?;
        lane.sender.flush().await?;
        // On a single lane the chunks come in order.
        while !writing.as_mut().is_some_and(Writing::is_complete) {
            match timeout(SOURCE_WAIT, lane.receiver.next()).await?? {
                FromNode::Chunk(header) if header.transfer == id && header.length as usize <= CHUNK_BYTES => {
                    let writing = match writing {
                        Some(writing) => writing,
                        None => writing.insert(Writing::begin(shared, &Principal::Tenant(*tenant), write, SPAN)?),
                    };
                    let chunk = writing.receive(header, &mut lane.receiver).await?;
                    writing.store(chunk).await?;
                }
                FromNode::Ended(ended, Err(refusal)) if ended == id => return Ok(Err(refusal)),
                FromNode::Ended(ended, _) if ended != id => {}
                FromNode::Alive { .. } | FromNode::Queued(..) => {}
                other => return Err(format!("the source said {other:?}").into()),
            }
        }
        lane.sender.send(&ToNode::End(id)).await?;
        // The copy is whole, whether or not the source hears so. If it can't, the next read finds the connection broken.
        _ = lane.sender.flush().await;
        Ok(Ok(()))
    }
}

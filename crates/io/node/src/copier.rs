//! Carries out the primary's orders to copy an object from another node.

use std::{error::Error, sync::Arc, time::Duration};

use kvkeep_node::CopyOrder;
use kvkeep_protocol::{
    Principal,
    data::{Begin, DataRequest, FromNode, Read, ToNode, TransferId},
    limits::CHUNK_BYTES,
    objects::CopyAt,
};
use tokio::{sync::Semaphore, time::timeout};

use crate::{
    buffer::SPAN, lane_threads::Spawner, shared::Shared, system::random_id, volume::CopyOrders, write::Writing,
};

const MAX_COPIERS: usize = 8;
/// How long a source may be silent before the next is tried.
const SOURCE_WAIT: Duration = Duration::from_secs(2);

pub(crate) async fn keep_copying(shared: Arc<Shared>, mut orders: CopyOrders, threads: Spawner) {
    let copiers = Arc::new(Semaphore::new(MAX_COPIERS));
    while let Some((namespace, order)) = orders.recv().await {
        let (shared, permit) = (shared.clone(), copiers.clone().acquire_owned().await);
        threads.spawn(async move {
            let durable = copy(&shared, &order).await;
            metrics::counter!("kvkeep_node_copies_total", "outcome" => if durable { "saved" } else { "failed" })
                .increment(1);
            if let Ok(volume) = shared.volume(namespace) {
                volume.step(|node, _| node.finish_copy(&order, durable));
            }
            drop(permit);
        });
    }
}

async fn copy(shared: &Arc<Shared>, order: &CopyOrder) -> bool {
    for source in &order.sources {
        let mut writing = None;
        let fetched = fetch(shared, order, source, &mut writing).await;
        match (fetched, writing) {
            (Ok(()), Some(writing)) => return writing.finish().await.is_ok(),
            // A grant is good for one write, so only a source that has sent nothing can be followed by another.
            (_, Some(_)) => break,
            (outcome, None) => tracing::debug!(source = %source.address, ?outcome, "a source gave nothing to copy"),
        }
    }
    false
}

async fn fetch(
    shared: &Arc<Shared>,
    CopyOrder { tenant, write, .. }: &CopyOrder,
    source: &CopyAt,
    writing: &mut Option<Writing>,
) -> Result<(), Box<dyn Error + Send + Sync>> {
    let mut lane = timeout(SOURCE_WAIT, shared.endpoint.connect_data(&source.address, *tenant)).await??;
    let read = Read { namespace: source.namespace, identity: write.identity, generation: source.generation };
    // A copy has no deadline: it ends when the source falls silent.
    let (request, time_left_ms) = (DataRequest::Read(read), u32::MAX);
    lane.sender.send(&ToNode::Join { session: random_id()?, lane: 0 }).await?;
    lane.sender
        .send(&ToNode::Begin(Begin {
            id: TransferId(0),
            call: 0,
            bytes_ahead: 0,
            time_left_ms,
            may_refer: false,
            request,
        }))
        .await?;
    lane.sender.flush().await?;
    // On a single lane the chunks come in order.
    while !writing.as_mut().is_some_and(Writing::is_complete) {
        match timeout(SOURCE_WAIT, lane.receiver.next()).await?? {
            FromNode::Chunk(header) if header.length as usize <= CHUNK_BYTES => {
                let writing = match writing {
                    Some(writing) => writing,
                    None => writing.insert(Writing::begin(shared, &Principal::Tenant(*tenant), write, SPAN)?),
                };
                let chunk = writing.receive(header, &mut lane.receiver).await?;
                writing.store(chunk).await?;
            }
            FromNode::Alive { .. } | FromNode::Queued(..) => {}
            other => return Err(format!("the source said {other:?}").into()),
        }
    }
    lane.sender.send(&ToNode::End(TransferId(0))).await?;
    // The copy is whole, whether or not the source hears so.
    _ = lane.sender.flush().await;
    Ok(())
}

//! The web server. It has a thread of its own, and bounds its connections and how long each may last.

use std::{error::Error, io, net, sync::Arc, thread, time::Duration};

use hyper::{Request, body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use kvkeep_net::{Endpoint, Role, Security};
use kvkeep_protocol::admin::ClusterStatus;
use tokio::{
    net::TcpStream,
    sync::{mpsc, oneshot},
    task::{JoinSet, spawn_blocking},
    time::{interval, timeout},
};

use crate::{
    Overview, add_evident_problems, recorder,
    routes::{Source, Subject},
};

const MAX_HEADER_BYTES: usize = 32 << 10;
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
const FOLD_HISTOGRAMS_EVERY: Duration = Duration::from_secs(1);

/// The most sockets that a web server holds. Half are being answered, and half wait.
pub fn web_descriptors() -> usize {
    (kvkeep_host::open_file_limit() / 16).clamp(4, 128)
}

/// Serves until it is dropped.
#[must_use]
pub struct WebServer {
    _stop: oneshot::Sender<()>,
}

/// Serves HTTP on the master's own port. `status` may block briefly, and gives `None` if the master is stuck.
pub fn serve_master(
    endpoint: &Endpoint,
    status: impl Fn() -> Option<ClusterStatus> + Send + Sync + 'static,
) -> io::Result<WebServer> {
    let Role::Master(address) = endpoint.role() else { panic!("only a master serves the status page") };
    recorder::start_at_zero(recorder::RARE_ON_MASTERS);
    let own = address.clone();
    let judged = move || {
        let mut status = status()?;
        if status.primary.as_ref() == Some(&own) {
            add_evident_problems(&mut status);
        }
        Some(status)
    };
    serve(endpoint, Subject::Master(address.clone(), Source::new(judged)))
}

/// Serves HTTP on the node's own port. `ready` says whether its disks are open.
pub fn serve_node(endpoint: &Endpoint, ready: impl Fn() -> bool + Send + Sync + 'static) -> io::Result<WebServer> {
    recorder::start_at_zero(recorder::RARE_ON_NODES);
    serve(endpoint, Subject::Node(Box::new(ready)))
}

/// Serves the status page alone, for ever, on a loopback address. `listening` hears which.
pub fn serve_page(
    address: &str,
    status: impl Fn() -> Option<Overview> + Send + Sync + 'static,
    listening: impl FnOnce(net::SocketAddr),
) -> Result<(), kvkeep_net::Error> {
    let endpoint = Endpoint::new(&Security::default(), Role::Operator)?;
    let listener = endpoint.bind(address)?;
    let (sockets, _server) = start(endpoint, Subject::Cluster(Source::new(status)))?;
    listening(listener.local_addr()?);
    loop {
        let (socket, _) = listener.accept()?;
        socket.set_nonblocking(true)?;
        drop(sockets.try_send(socket));
    }
}

fn serve(endpoint: &Endpoint, subject: Subject) -> io::Result<WebServer> {
    let (sockets, server) = start(endpoint.clone(), subject)?;
    endpoint.set_web_server(move |socket| drop(sockets.try_send(socket)));
    Ok(server)
}

fn start(endpoint: Endpoint, subject: Subject) -> io::Result<(mpsc::Sender<net::TcpStream>, WebServer)> {
    let runtime = tokio::runtime::Builder::new_current_thread().max_blocking_threads(2).enable_all().build()?;
    let at_once = web_descriptors() / 2;
    let (sockets, mut accepted) = mpsc::channel(at_once);
    let (stop, mut stopped) = oneshot::channel();
    let (subject, metrics) = (Arc::new(subject), recorder::handle());
    let serve = async move {
        let mut connections = JoinSet::new();
        let mut folds = interval(FOLD_HISTOGRAMS_EVERY);
        loop {
            tokio::select! {
                Some(socket) = accepted.recv(), if connections.len() < at_once => {
                    connections.spawn(timeout(CONNECTION_TIMEOUT, answer(endpoint.clone(), subject.clone(), socket)));
                }
                Some(ended) = connections.join_next() => if let Ok(Ok(Err(error))) = ended {
                    tracing::debug!(%error, "an HTTP connection failed");
                },
                _ = folds.tick() => metrics.run_upkeep(),
                _ = &mut stopped => return,
            }
        }
    };
    thread::Builder::new().name("kvkeep-web".into()).spawn(move || runtime.block_on(serve))?;
    Ok((sockets, WebServer { _stop: stop }))
}

async fn answer(
    endpoint: Endpoint,
    subject: Arc<Subject>,
    socket: net::TcpStream,
) -> Result<(), Box<dyn Error + Send + Sync>> {
    let (stream, viewer) = endpoint.accept_web(TcpStream::from_std(socket)?).await?;
    let service = service_fn(|request: Request<Incoming>| {
        let (subject, (request, _body)) = (subject.clone(), request.into_parts());
        spawn_blocking(move || subject.answer(&request, viewer))
    });
    let mut http = http1::Builder::new();
    http.keep_alive(false).half_close(true).max_buf_size(MAX_HEADER_BYTES);
    Ok(http.serve_connection(TokioIo::new(stream), service).await?)
}

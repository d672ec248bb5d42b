//! What each path answers, and to whom. A stranger learns only whether the process is healthy and ready.

use std::{
    net::IpAddr,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use hyper::{
    Method, Response, StatusCode,
    header::{self, HeaderValue},
    http::request::Parts,
};
use kvkeep_net::Viewer;
use kvkeep_protocol::{
    Address,
    admin::{ClusterStatus, Role},
};
use serde_json::{Value, json};

use crate::{Overview, cluster_metrics, exposition, recorder};

/// However many ask, a master builds its status no more often than this.
const STATUS_REUSED_FOR: Duration = Duration::from_millis(100);
const TEXT: &str = "text/plain; charset=utf-8";
const POLICY: &str =
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src data:; connect-src *; frame-ancestors 'none'";
const UNTRUSTED: &str = "This needs HTTPS, with an operator's or a monitor's credential.\n\
    To see the status page in a browser, run `kvkeep watch`.\n";

pub(crate) enum Subject {
    Master(Address, Source<ClusterStatus>),
    Node(Box<dyn Fn() -> bool + Send + Sync>),
    /// A cache seen from outside, through whichever masters lead.
    Cluster(Source<Overview>),
}

type Fetched<T> = (Instant, Option<Arc<T>>);

pub(crate) struct Source<T> {
    fetch: Box<dyn Fn() -> Option<T> + Send + Sync>,
    last: Mutex<Option<Fetched<T>>>,
}

impl<T> Source<T> {
    pub fn new(fetch: impl Fn() -> Option<T> + Send + Sync + 'static) -> Self {
        Self { fetch: Box::new(fetch), last: Mutex::default() }
    }

    fn get(&self) -> Option<Arc<T>> {
        let mut last = self.last.lock().unwrap();
        last.take_if(|(at, _)| at.elapsed() > STATUS_REUSED_FOR);
        let fetch = || {
            let status = (self.fetch)().map(Arc::new);
            (Instant::now(), status)
        };
        last.get_or_insert_with(fetch).1.clone()
    }
}

impl Subject {
    /// May block.
    pub fn answer(&self, request: &Parts, viewer: Viewer) -> Response<String> {
        if request.method != Method::GET && request.method != Method::HEAD {
            return reply(StatusCode::METHOD_NOT_ALLOWED, TEXT, "Everything here is read-only.\n");
        }
        let ok = |kind, body: &str| reply(StatusCode::OK, kind, body);
        let silent = || verdict(false, "not answering");
        match (request.uri.path(), self) {
            ("/healthz", Self::Master(_, source)) => verdict(source.get().is_some(), "not answering"),
            ("/healthz", _) => verdict(true, ""),
            ("/readyz", _) => verdict(self.is_ready(), "not ready"),
            _ if viewer == Viewer::Stranger => reply(StatusCode::FORBIDDEN, TEXT, UNTRUSTED),
            _ if viewer == Viewer::Local && !self.is_addressed_by(request) => reply(
                StatusCode::FORBIDDEN,
                TEXT,
                "Without credentials, ask for this host as 127.0.0.1 or localhost.\n",
            ),
            ("/metrics", Self::Master(..) | Self::Node(_)) => ok("text/plain; version=0.0.4", &self.metrics()),
            ("/status.json", Self::Master(own, source)) => source.get().map_or_else(silent, |status| {
                status_reply(json!({"master": own, "status": *status}), &status, request)
            }),
            ("/status.json", Self::Cluster(source)) => source.get().map_or_else(silent, |all| {
                status_reply(json!({"master": null, "status": all.to_json()}), &all.whole, request)
            }),
            ("/", Self::Master(..) | Self::Cluster(_)) => ok("text/html", include_str!("../page/index.html")),
            ("/page.css", _) => ok("text/css", include_str!("../page/page.css")),
            ("/page.js", _) => ok("text/javascript", include_str!("../page/page.js")),
            ("/clients.js", _) => ok("text/javascript", include_str!("../page/clients.js")),
            ("/dom.js", _) => ok("text/javascript", include_str!("../page/dom.js")),
            ("/disks.js", _) => ok("text/javascript", include_str!("../page/disks.js")),
            ("/groups.js", _) => ok("text/javascript", include_str!("../page/groups.js")),
            ("/format.js", _) => ok("text/javascript", include_str!("../page/format.js")),
            ("/misses.js", _) => ok("text/javascript", include_str!("../page/misses.js")),
            ("/sorting.js", _) => ok("text/javascript", include_str!("../page/sorting.js")),
            ("/tenants.js", _) => ok("text/javascript", include_str!("../page/tenants.js")),
            ("/traffic.js", _) => ok("text/javascript", include_str!("../page/traffic.js")),
            _ => reply(StatusCode::NOT_FOUND, TEXT, "Not found. Try /metrics, /healthz or /readyz.\n"),
        }
    }

    fn is_ready(&self) -> bool {
        match self {
            Self::Node(ready) => ready(),
            Self::Cluster(source) => {
                source.get().is_some_and(|all| all.groups.iter().any(|it| it.state() == "serving"))
            }
            Self::Master(own, source) => source.get().is_some_and(|status| {
                let own = status.masters.iter().find(|master| master.address == *own);
                status.primary.is_some()
                    && own.is_some_and(|own| own.voter && matches!(own.role, Role::Primary | Role::Standby))
            }),
        }
    }

    /// Another site can point its own name at 127.0.0.1, and a browser would then let it read the answer.
    fn is_addressed_by(&self, request: &Parts) -> bool {
        let Some(host) = request.headers.get(header::HOST) else { return true };
        let host = host.to_str().unwrap_or_default();
        is_loopback(host) || matches!(self, Self::Master(own, _) if own.as_str() == host)
    }

    fn metrics(&self) -> String {
        let mut text = exposition::conventional(&recorder::handle().render());
        if let Self::Master(own, source) = self
            && let Some(status) = source.get()
        {
            text += &cluster_metrics::render(&status, status.primary.as_ref() == Some(own));
        }
        text
    }
}

fn status_reply(body: Value, status: &ClusterStatus, request: &Parts) -> Response<String> {
    let mut response = reply(StatusCode::OK, "application/json", &body.to_string());
    // A page that one master served goes on to ask the others, so that it outlives that master.
    if let Some(origin) = request.headers.get(header::ORIGIN)
        && let Some(host) = origin.to_str().ok().and_then(|origin| origin.strip_prefix("http://"))
        && (is_loopback(host) || status.masters.iter().any(|master| master.address.as_str() == host))
    {
        response.headers_mut().insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, origin.clone());
    }
    response
}

fn is_loopback(authority: &str) -> bool {
    let Ok(authority) = authority.parse::<hyper::http::uri::Authority>() else { return false };
    let host = authority.host().trim_matches(['[', ']']);
    host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

fn verdict(good: bool, otherwise: &str) -> Response<String> {
    if good {
        reply(StatusCode::OK, TEXT, "ok\n")
    } else {
        reply(StatusCode::SERVICE_UNAVAILABLE, TEXT, &format!("{otherwise}\n"))
    }
}

fn reply(status: StatusCode, kind: &'static str, body: &str) -> Response<String> {
    let mut response = Response::new(body.to_owned());
    *response.status_mut() = status;
    let headers = [
        (header::CONTENT_TYPE, kind),
        (header::CACHE_CONTROL, "no-store"),
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ];
    response.headers_mut().extend(headers.map(|(name, value)| (name, HeaderValue::from_static(value))));
    response
}

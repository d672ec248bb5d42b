//! Errors, shaped by the caller's next move: try again, or fix the set-up.

use std::{
    io,
    path::{Path, PathBuf},
};

use kvkeep_protocol::{
    BadList, ClusterId, ClusterName,
    frame::{FrameError, OLDEST_WIRE_VERSION},
    limits::MAX_TENANT_BYTES,
    wire::Wire,
};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A fault of the network or the peer. Trying again may help.
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Rejected(#[from] Rejection),
    /// Not a failure: the connection was for the web server, which now has it.
    #[error("the connection was passed to the web server")]
    Web,
    #[error("can't use the credentials at {}: {problem}", unless_secret(path))]
    Credentials { path: PathBuf, problem: String },
    #[error("can't use the cluster file at {}: {problem}", unless_secret(path))]
    ClusterFile { path: PathBuf, problem: String },
    #[error(
        "{0} needs its cluster's whole id, unless it is on loopback with no credentials and no name. Run \
         `kvkeep init --masters HOST:PORT,... --cluster-file PATH`, which on a running \
         cluster only records the id. Then give that file's absolute path, or its line ID@HOST:PORT,..., as the masters"
    )]
    NeedsId(&'static str),
    #[error(transparent)]
    Masters(#[from] BadList),
    #[error("a tenant's name must be 1 to {MAX_TENANT_BYTES} bytes, not {0}")]
    TenantName(usize),
    #[error("can't listen on {0}: the port is in use")]
    PortInUse(String),
    #[error("can't listen on {address}: {problem}")]
    Listen { address: String, problem: io::Error },
    #[error("listening on {0} needs credentials, as it is not loopback: see `kvkeep credentials` and --credentials")]
    NeedsCredentials(String),
}

impl Error {
    /// Whether the set-up is wrong, as opposed to the network or a peer having failed.
    pub fn is_mistake(&self) -> bool {
        match self {
            Self::Io(_) | Self::Web => false,
            Self::Rejected(rejection) => rejection.is_mistake(),
            _ => true,
        }
    }
}

/// A file's contents are easily given in place of its path, as they are or encoded. No credential is this short.
fn unless_secret(path: &Path) -> String {
    const LONGEST_SHOWN: usize = 512;
    let path = path.display().to_string();
    if path.len() > LONGEST_SHOWN || path.contains("-----") {
        "a path that looks like a file's contents, and is not shown".into()
    } else {
        path
    }
}

/// Why a handshake ended without a connection. Either end may have decided it.
#[derive(Clone, Debug, PartialEq, Eq, Wire, thiserror::Error)]
pub enum Rejection {
    #[error("the peer does not speak kvkeep's protocol")]
    NotKvkeep,
    #[error("the peer speaks wire version {0}, and this build needs {OLDEST_WIRE_VERSION} or later: upgrade the peer")]
    Version(u16),
    #[error("the dialling end belongs to cluster {dialler}, and the listening end to cluster {listener}")]
    Cluster { dialler: ClusterId, listener: ClusterId },
    #[error("bad credential: {0}")]
    Credential(String),
    #[error("wrong kind of peer: {0}")]
    WrongPeer(String),
    #[error("the peer is at its limit of connections")]
    Full,
    #[error("the dialling end belongs to a cluster named {dialler}, and the listening end to one named {listener}")]
    Name { dialler: ClusterName, listener: ClusterName },
    /// A greeting or a refusal that its reader does not know. A later release also refuses this one so, if it must.
    #[wire(unknown)]
    #[error("the two ends' releases differ: {0}")]
    Unsupported(String),
}

impl Rejection {
    /// Whether the set-up is wrong, so that trying again will not help.
    pub fn is_mistake(&self) -> bool {
        *self != Self::Full
    }

    pub(crate) fn label(&self) -> &'static str {
        match self {
            Self::NotKvkeep => "not_kvkeep",
            Self::Version(_) | Self::Unsupported(_) => "version",
            Self::Cluster { .. } | Self::Name { .. } => "cluster",
            Self::Credential(_) => "credential",
            Self::WrongPeer(_) => "wrong_peer",
            Self::Full => "full",
        }
    }
}

pub(crate) fn bad_frame(error: FrameError) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}

pub(crate) fn timed_out(what: &'static str) -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, what)
}

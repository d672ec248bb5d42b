//! A caller's mistakes. Faults in the cluster are statuses, and never come here.

use std::io;

use kvkeep_client_core::CallError;
use kvkeep_protocol::limits::MAX_KEY_BYTES;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("a key must be 1 to {MAX_KEY_BYTES} bytes, and this one is {0}")]
    Key(usize),
    #[error("{0}")]
    Argument(String),
    #[error(transparent)]
    Call(#[from] CallError),
    #[error("{0}")]
    Config(String),
    /// The disk file can't be lent: it is in use, foreign or damaged, or there is no room to create it.
    #[error("{0}")]
    Disk(String),
    #[error("the client is closed")]
    Closed,
    #[error("this client was made before a fork: make a new one in the child process")]
    Forked,
    #[error("the system refused a thread or a descriptor: {0}")]
    System(#[from] io::Error),
}

impl From<kvkeep_net::Error> for Error {
    fn from(error: kvkeep_net::Error) -> Self {
        match error {
            kvkeep_net::Error::Credentials { .. } => CallError::Credential(error.to_string()).into(),
            kvkeep_net::Error::Io(error) if kvkeep_host::is_shortage(&error) => Self::System(error),
            _ => Self::Config(error.to_string()),
        }
    }
}

//! Connections between kvkeep's processes. Each begins with one handshake, which says who is at the other end.
//!
//! A process makes one [`Endpoint`] from its [`Security`] and [`Role`], and opens everything through it:
//!
//! | Between | Dials | Accepts | Gives |
//! |---|---|---|---|
//! | a client and a node | [`Endpoint::connect_data`] | [`Endpoint::accept_data`] | a [`Lane`] |
//! | anyone and a master | [`Endpoint::connect_master`] | [`Endpoint::accept_link`] | a [`Link`] |
//!
//! [`MasterLinks`] keeps a link to every master from a thread of its own, and [`Admin`] sends an operator's requests.
//! Nothing here is process-global, so a forked child can make its own.

mod addresses;
mod admin;
mod authority;
mod cipher;
pub mod cluster_file;
mod decoder;
mod endpoint;
mod error;
mod handshake;
mod holder;
mod lane;
mod link;
mod master_links;
mod scratch;
mod security;
mod sender;
mod socket;
mod stream;
mod threads;
mod tls;
mod trust;
mod tunnel;
mod verified;
mod web;

pub use addresses::{Addresses, NetworkPath};
pub use admin::{Admin, AdminError, ConnectArgs};
pub use authority::{Authority, RotationStep, fingerprint};
pub use endpoint::{Endpoint, Role};
pub use error::{Error, Rejection};
pub use handshake::{HANDSHAKE_SHAPES, HANDSHAKE_TIMEOUT};
pub use holder::Holder;
pub use lane::{Lane, LaneReceiver, LaneSender};
pub use link::{Accepted, FrameReader, Link};
pub use master_links::{GroupEvent, LinkEvent, LinkSender, MasterLinks};
pub use scratch::Scratch;
pub use security::{Security, SecurityArgs};
pub use sender::FrameSender;
pub use threads::Threads;
pub use web::Viewer;

//! `cargo run -p kvkeep-compat` records this tree's messages in `released.txt`. Do that at a release, and only then.

mod schema;
#[cfg(test)]
mod tests;

use kvkeep_master_server::PeerFrame;
use kvkeep_protocol::{
    control::{FromMaster, ToMaster},
    data::{FromNode, ToNode},
    wire::Wire,
};

use crate::schema::Schema;

const RELEASED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/released.txt");

fn current() -> Schema {
    let messages = [
        ("to_master", ToMaster::SHAPE),
        ("from_master", FromMaster::SHAPE),
        ("between_masters", PeerFrame::SHAPE),
        ("to_node", ToNode::SHAPE),
        ("from_node", FromNode::SHAPE),
    ];
    Schema::of(messages.into_iter().chain(kvkeep_net::HANDSHAKE_SHAPES))
}

fn main() -> std::io::Result<()> {
    std::fs::write(RELEASED, current().to_string())
}

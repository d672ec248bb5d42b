//! What the tests have a worker of either release do.

use std::path::Path;

use anyhow::{Context, Result};
use kvkeep::{Client, Config, LocalCache, Operation};
use kvkeep_cluster::{Objects, PATIENCE, Value, eventually};

pub const BLOCK: usize = 300_000;

pub fn connect(masters: &str, credentials: &Path, cache: &Path) -> Result<Client> {
    let (credentials, local_cache) = (Some(credentials.into()), Some(LocalCache::new(cache, 32 << 20)));
    Ok(Client::new(Config {
        credentials,
        local_cache,
        timeout: PATIENCE,
        ..Config::from_list(masters.parse()?, "acme")
    })?)
}

/// `save NAME` ends once the block is in the local cache too. `load NAME` checks its bytes, and says where they came from.
pub fn obey(client: &Client, order: &str) -> Result<String> {
    let (verb, name) = order.split_once(' ').context("an order has two words")?;
    let block = Objects::new(name, 1, &[BLOCK]);
    let (keys, mut buffer) = (block.keys(), vec![0; BLOCK]);
    if verb == "save" {
        block.put(client)?;
        eventually("the local cache to hold it", || Ok(client.prefetch(&keys)? == 1))?;
        return Ok("saved".into());
    }
    let read = client.run(Operation::get_many_into(&keys, [&mut buffer]))?;
    let answer = &read.answers?[0];
    if !answer.is_hit() {
        return Ok(format!("{:?}", answer.status));
    }
    assert_eq!(Value::new(keys[0].as_bytes(), 0).wrong_bytes(&buffer), 0);
    Ok(format!("{:?}", read.origins[0]))
}

//! The tenants of a replay, and where their clients stand.

use std::{collections::BTreeMap, ops::Range};

use anyhow::{Context, Result, ensure};
use kvkeep_net::Holder;
use kvkeep_traffic::Request;

use crate::{
    Args,
    score::{Outcome, Part},
};

/// Each has at least one client, with its threads and connections, in this one process.
pub const MAX_TENANTS: usize = 1024;
/// A client for every tenant in every place would be thousands. With this many to a place, places are about equally busy.
const CLIENTS_TO_A_PLACE: u128 = 4;

pub struct Tenant<'a> {
    pub name: &'a str,
    /// It has a client in each of these places. There are `--clients` places, and the numbers wrap around.
    pub places: Range<usize>,
}

pub fn name_of<'a>(args: &'a Args, request: &'a Request) -> &'a str {
    request.tenant.as_deref().unwrap_or(&args.tenant)
}

/// Gives each tenant places by its share of the bytes.
pub fn deal<'a>(args: &'a Args, requests: &'a [Request]) -> Result<Vec<Tenant<'a>>> {
    let mut offered = BTreeMap::<_, u128>::new();
    for request in requests {
        *offered.entry(name_of(args, request)).or_default() += u128::from(args.block_size.bytes_of(request));
    }
    ensure!(offered.len() <= MAX_TENANTS, "the trace has {} tenants, and the most is {MAX_TENANTS}", offered.len());
    let (total, places, mut end) = (offered.values().sum(), u128::from(args.clients), 0);
    let place = |(name, bytes): (&'a str, u128)| {
        if name != args.tenant {
            Holder::tenant(name.to_owned()).with_context(|| format!("cannot replay the tenant {name:.40}"))?;
        }
        let start = end;
        end += (bytes * places * CLIENTS_TO_A_PLACE).div_ceil(total).min(places) as usize;
        Ok(Tenant { name, places: start..end })
    };
    offered.into_iter().map(place).collect()
}

/// What each tenant's requests add up to.
pub fn score(args: &Args, requests: &[Request], outcomes: &[Outcome], lru: &[u64]) -> BTreeMap<String, Part> {
    let mut by_tenant = BTreeMap::<_, Vec<_>>::new();
    for ((request, outcome), &yardstick) in requests.iter().zip(outcomes).zip(lru) {
        by_tenant.entry(name_of(args, request)).or_default().push((outcome, yardstick));
    }
    let seconds = (outcomes[outcomes.len() - 1].due - outcomes[0].due).as_secs_f64();
    by_tenant.into_iter().map(|(name, own)| (name.to_owned(), Part::of(own.into_iter(), seconds))).collect()
}

//! A worker of the next release. Each line of its input is an order, and it answers with a line.

mod orders;

use std::{env, io};

fn main() -> anyhow::Result<()> {
    kvkeep_cluster::tie_to_parent();
    let [_, masters, credentials, cache] = &Vec::from_iter(env::args())[..] else { anyhow::bail!("wrong arguments") };
    let client = orders::connect(masters, credentials.as_ref(), cache.as_ref())?;
    for order in io::stdin().lines() {
        println!("{}", orders::obey(&client, &order?)?);
    }
    Ok(())
}

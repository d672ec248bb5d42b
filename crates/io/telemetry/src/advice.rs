//! What would most raise the hit rate, judged once for the page and `kvkeep status`.

use kvkeep_protocol::outcomes::Period;

/// A cause of fewer of the misses is not worth a line.
const LEAST_SHARE: f64 = 0.1;

/// In the order of [`Period::shares_by_cause`]. Nothing helps with a block that was never saved, or was removed.
const HELP: [Option<&str>; 9] = [
    None,
    Some("had been evicted. More disks, or a larger quota, would keep them"),
    Some("had been declined. A larger write budget, or more nodes, would let them be saved"),
    Some("are on disks that do not serve. Bring those back"),
    None,
    Some("had expired. A longer `ttl`, or `renew_ttl`, would keep them"),
    Some("were lost with a disk. More `copies` would keep them"),
    Some("were found, and not loaded in time. See what is full, and which clients are late"),
    Some("were asked for while no master answered. Look at the masters"),
];

pub(crate) fn of(last_minute: &Period) -> Option<String> {
    let causes = last_minute.shares_by_cause().zip(HELP).filter_map(|(share, help)| share.zip(help));
    let (share, help) = causes.max_by(|a, b| a.0.total_cmp(&b.0)).filter(|it| it.0 >= LEAST_SHARE)?;
    Some(format!("Of the blocks that missed in the last minute, {:.0}% {help}.", 100.0 * share))
}

#[test]
fn each_cause_has_its_own_advice() {
    use kvkeep_protocol::outcomes::{Misses, Outcomes};

    let (none, outcomes) = (Misses::default(), Outcomes { missed_blocks: 10, ..Outcomes::default() });
    let advice = |misses| of(&Period { outcomes, misses }).unwrap_or_default();
    assert!(
        advice(Misses { expired: 3, evicted: 1, never_saved: 6, ..none }).contains("30% had expired. A longer `ttl`")
    );
    assert!(advice(Misses { evicted: 1, ..none }).contains("More disks"));
    assert!(advice(Misses { lost: 1, ..none }).contains("`copies`"));
    assert_eq!(advice(Misses { removed: 50, never_saved: 49, evicted: 1, ..none }), "");
}

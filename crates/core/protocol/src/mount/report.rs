//! What a node says of its copies. It lists them if one page holds them all. Otherwise it sends a digest for each range of
//! generations, and lists only the ranges that the primary then asks for.
//!
//! Invariant: a report's ranges follow one another with no gap, from zero to the highest generation that there can be.

use crate::{ExtentGeneration, Generations, MountGeneration, limits::REPORT_PAGE, mount::NodeMessage, wire::Wire};

/// A digest takes as many bytes as a list of about 30 copies. With more in a range, each difference would list more.
const COPIES_PER_RANGE: usize = 256;

/// Stands for the copies after the range before it, up to and including `last`.
#[derive(Clone, Copy, Debug, PartialEq, Wire)]
pub struct RangeDigest {
    pub last: ExtentGeneration,
    pub copies: u32,
    /// 128 bits of BLAKE3. A collision would keep a record whose copy is gone.
    pub digest: [u8; 16],
}

impl RangeDigest {
    /// Where a report's last range ends.
    pub const END: ExtentGeneration = ExtentGeneration(u64::MAX);

    /// `copies` are in rising order.
    pub fn of(copies: &[ExtentGeneration], last: ExtentGeneration) -> Self {
        let (mut steps, mut previous) = (Vec::with_capacity(2 * copies.len() + 16), 0);
        for &ExtentGeneration(copy) in copies {
            match copy - std::mem::replace(&mut previous, copy) {
                step @ ..0xFF => steps.push(step as u8),
                step => steps.extend([0xFF].into_iter().chain(step.to_le_bytes())),
            }
        }
        let digest = *blake3::hash(&steps).as_bytes().first_chunk().expect("a hash is longer");
        Self { last, copies: copies.len() as u32, digest }
    }
}

/// Answers a [`SendReport`](super::NodeOrder::SendReport), given the disk's durable copies from `from` on, in rising order.
pub fn page(
    mount: MountGeneration,
    from: u64,
    page: u32,
    mut copies: impl Iterator<Item = ExtentGeneration>,
) -> NodeMessage {
    let page = (page as usize).clamp(1, REPORT_PAGE);
    let first = Vec::from_iter(copies.by_ref().take(if from == 0 { page + 1 } else { 0 }));
    if from == 0 && first.len() <= page {
        return NodeMessage::Report { mount, from, copies: Generations(first), next: None };
    }
    let (mut copies, mut ranges, mut range) = (first.into_iter().chain(copies), Vec::new(), Vec::new());
    let (per_range, mut is_last) = (page.div_ceil(2).min(COPIES_PER_RANGE), false);
    while !is_last && ranges.len() < page.div_ceil(4) {
        range.clear();
        copies.by_ref().take(per_range).for_each(|copy| range.push(copy));
        let last = range.get(per_range - 1).copied().unwrap_or(RangeDigest::END);
        is_last = last == RangeDigest::END;
        ranges.push(RangeDigest::of(&range, last));
    }
    NodeMessage::Digests { mount, from, ranges }
}

/// Answers a [`ListRanges`](super::NodeOrder::ListRanges). `None` if they hold more than a page, and so more than their digests said.
pub fn listing<I: Iterator<Item = ExtentGeneration>>(
    token: u64,
    ranges: &[(ExtentGeneration, ExtentGeneration)],
    copies_from: impl Fn(ExtentGeneration) -> I,
) -> Option<NodeMessage> {
    let copies = ranges.iter().flat_map(|&(first, last)| copies_from(first).take_while(move |&copy| copy <= last));
    let copies = Vec::from_iter(copies.take(REPORT_PAGE + 1));
    (copies.len() <= REPORT_PAGE).then_some(NodeMessage::Listed { token, copies: Generations(copies) })
}

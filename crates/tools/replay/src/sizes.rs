//! Block sizes. Unless its request gives it, a block's size depends only on its number, so every request agrees on it.

use std::{fmt, str::FromStr};

use anyhow::Context;
use kvkeep_protocol::limits::MAX_OBJECT_BYTES;
use kvkeep_traffic::Request;
use kvkeep_units::parse_size;

/// One size, or several with weights: `2MB:3,40MB:1`.
#[derive(Clone, Debug)]
pub struct SizeMix {
    classes: Vec<(usize, u32)>,
    total_weight: u64,
}

impl SizeMix {
    pub fn size_of(&self, request: &Request, block: u64) -> usize {
        if let Some(size) = request.block_bytes {
            return size as usize;
        }
        // Traces number their blocks in order, so the number is scrambled first.
        let mut point = (block.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 24) % self.total_weight;
        for &(size, weight) in &self.classes {
            match point.checked_sub(weight.into()) {
                Some(rest) => point = rest,
                None => return size,
            }
        }
        unreachable!("the point is below the total weight")
    }

    pub fn sizes_of(&self, request: &Request) -> impl Iterator<Item = usize> {
        request.blocks.iter().map(|&block| self.size_of(request, block))
    }

    pub fn bytes_of(&self, request: &Request) -> u64 {
        self.sizes_of(request).sum::<usize>() as u64
    }

    /// The same prompt in blocks of another size: as many as it fills, and at least one. Prompts share a new block if
    /// they share the old one in which it ends.
    pub fn recut(&self, request: Request, size: u32) -> Request {
        let (mut blocks, mut bytes) = (Vec::new(), 0);
        for (block, old_size) in request.blocks.iter().zip(self.sizes_of(&request)) {
            bytes += old_size;
            let filled = (bytes / size as usize).min(u16::MAX.into());
            blocks.extend((blocks.len()..filled).map(|place| block.wrapping_add(place as u64)));
        }
        if blocks.is_empty() {
            blocks.extend(request.blocks.last());
        }
        Request { blocks, block_bytes: Some(size), ..request }
    }
}

pub fn parse_block_size(text: &str) -> Result<u32, String> {
    let size = Some(parse_size(text)?).filter(|size| (1..=MAX_OBJECT_BYTES).contains(size));
    size.map(|size| size as u32).ok_or("a block is from 1 byte to 1 GiB".into())
}

impl FromStr for SizeMix {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let class = |part: &str| {
            let (size, weight) = part.split_once(':').unwrap_or((part, "1"));
            let size = parse_block_size(size).map_err(anyhow::Error::msg)?;
            let weight = weight.trim().parse().ok().filter(|&weight| weight > 0);
            Ok((size as usize, weight.context("a weight is a whole number from 1, as in 2MB:3,40MB:1")?))
        };
        let classes: Vec<(usize, u32)> = text.split(',').map(class).collect::<anyhow::Result<_>>()?;
        Ok(Self { total_weight: classes.iter().map(|&(_, weight)| u64::from(weight)).sum(), classes })
    }
}

impl fmt::Display for SizeMix {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let parts: Vec<_> = self.classes.iter().map(|(size, weight)| format!("{size}:{weight}")).collect();
        f.write_str(&parts.join(","))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prompts_that_are_recut_share_the_blocks_before_their_branch() {
        let mix: SizeMix = "10".parse().unwrap();
        for (size, length, shared) in [(20, 3, 1), (4, 15, 7), (100, 1, 0)] {
            let [first, second] = [vec![100, 200, 300, 400, 500, 600], vec![100, 200, 300, 700, 800, 900]]
                .map(|blocks| mix.recut(Request { blocks, ..Request::default() }, size).blocks);
            assert_eq!((first.len(), first.iter().filter(|block| second.contains(block)).count()), (length, shared));
        }
    }

    #[test]
    fn sizes_follow_their_weights() {
        let mix: SizeMix = "2MB:3, 40MB".parse().unwrap();
        let large = (0..4000).filter(|&block| mix.size_of(&Request::default(), block) == 40_000_000).count();
        assert!((900..1100).contains(&large), "{large}");
        for bad in ["", "0", "2GiB", "2MB:0", "2MB:x", "2MB,"] {
            assert!(bad.parse::<SizeMix>().is_err(), "{bad}");
        }
    }
}

//! Block sizes. A block's size depends only on its number, so every request agrees on it.

use std::{fmt, str::FromStr};

use anyhow::{Context, ensure};
use kvkeep_protocol::limits::MAX_OBJECT_BYTES;
use kvkeep_units::parse_size;

/// One size, or several with weights: `2MB:3,40MB:1`.
#[derive(Clone, Debug)]
pub struct SizeMix {
    classes: Vec<(usize, u32)>,
    total_weight: u64,
}

impl SizeMix {
    pub fn size_of(&self, block: u64) -> usize {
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

    pub fn sizes(&self) -> impl Iterator<Item = usize> {
        self.classes.iter().map(|&(size, _)| size)
    }

    pub fn bytes_of(&self, blocks: &[u64]) -> u64 {
        blocks.iter().map(|&block| self.size_of(block) as u64).sum()
    }
}

impl FromStr for SizeMix {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let class = |part: &str| {
            let (size, weight) = part.split_once(':').unwrap_or((part, "1"));
            let size = parse_size(size).map_err(anyhow::Error::msg)?;
            ensure!((1..=MAX_OBJECT_BYTES).contains(&size), "a block is from 1 byte to 1 GiB");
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
    fn sizes_follow_their_weights() {
        let mix: SizeMix = "2MB:3, 40MB".parse().unwrap();
        let large = (0..4000).filter(|&block| mix.size_of(block) == 40_000_000).count();
        assert!((900..1100).contains(&large), "{large}");
        for bad in ["", "0", "2GiB", "2MB:0", "2MB:x", "2MB,"] {
            assert!(bad.parse::<SizeMix>().is_err(), "{bad}");
        }
    }
}

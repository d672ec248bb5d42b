//! Checks a dump against the promise that no two records share a byte of disk.

use kvkeep_protocol::admin::StoredExtent;

/// Each extent that begins inside an earlier one, paired with that one.
pub fn overlaps(extents: &[StoredExtent]) -> Vec<(StoredExtent, StoredExtent)> {
    let mut sorted: Vec<_> = extents.iter().collect();
    sorted.sort_unstable_by_key(|extent| (extent.namespace, extent.offset));
    let end = |extent: &StoredExtent| extent.offset.saturating_add(extent.length);
    let mut found = Vec::new();
    for disk in sorted.chunk_by(|a, b| a.namespace == b.namespace) {
        let mut furthest = disk[0];
        for &extent in &disk[1..] {
            if extent.offset < end(furthest) {
                found.push((*furthest, *extent));
            }
            if end(extent) > end(furthest) {
                furthest = extent;
            }
        }
    }
    found
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neighbours_and_other_disks_do_not_overlap_but_nested_ranges_do() {
        let extent = |disk: u128, offset, length| StoredExtent {
            namespace: disk.into(),
            offset,
            length,
            object: 0.into(),
            blocks: 1,
        };
        assert_eq!(overlaps(&[extent(1, 10, 10), extent(1, 0, 10), extent(2, 5, 10)]), []);
        let (outer, first, second) = (extent(1, 0, 100), extent(1, 10, 10), extent(1, 50, 10));
        assert_eq!(overlaps(&[second, outer, first]), [(outer, first), (outer, second)]);
    }
}

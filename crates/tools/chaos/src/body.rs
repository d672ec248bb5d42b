//! Bodies whose every page names its key, its position and its version, so that a part of one can be identified.

use kvkeep_cluster::{Value, is_blank};

use crate::history::Contents;

const PAGE: usize = 4096;
/// The fewest bytes from which a version can be told.
const LEAST: usize = 16;

/// The nearest size whose last page can be identified.
pub fn legal_size(size: usize) -> usize {
    if size == 0 || (1..LEAST).contains(&(size % PAGE)) { size + LEAST } else { size }
}

fn page_name(key: &str, page: usize) -> Vec<u8> {
    [key.as_bytes(), &page.to_le_bytes()].concat()
}

pub fn make(key: &str, version: u64, size: usize) -> Vec<u8> {
    let mut body = vec![0; size];
    for (page, bytes) in body.chunks_mut(PAGE).enumerate() {
        fill_page(&page_name(key, page), version, bytes);
    }
    body
}

/// Two versions in three look like bfloat16 values of four exponents, so that they are stored compressed.
fn fill_page(name: &[u8], version: u64, page: &mut [u8]) {
    Value::new(name, version).fill(page);
    if !version.is_multiple_of(3) {
        page.iter_mut().skip(LEAST + 1).step_by(2).for_each(|high| *high = *high & 0x81 | 0x3e);
    }
}

fn version_of(name: &[u8], page: &[u8]) -> Option<u64> {
    let (version, expected) = (Value::version_of(name, page.get(..LEAST)?)?, &mut [0; PAGE][..page.len()]);
    fill_page(name, version, expected);
    (page == expected).then_some(version)
}

/// What a get of an object of `size` bytes left in a buffer that was blank. Clients deliver whole
/// chunks, so a page that is only partly written counts as foreign.
pub fn inspect(key: &str, size: usize, buffer: &[u8]) -> Contents {
    let (body, beyond) = buffer.split_at(size);
    let (mut version, mut whole) = (None, true);
    for (page, bytes) in body.chunks(PAGE).enumerate() {
        match version_of(&page_name(key, page), bytes) {
            Some(found) if *version.get_or_insert(found) == found => {}
            None if is_blank(bytes) => whole = false,
            _ => return Contents::Foreign,
        }
    }
    match version {
        _ if !is_blank(beyond) => Contents::Foreign,
        None => Contents::Untouched,
        Some(version) if whole => Contents::Whole(version),
        Some(version) => Contents::Part(version),
    }
}

#[cfg(test)]
mod tests {
    use kvkeep_cluster::MARKER;

    use super::*;

    const SIZE: usize = 3 * PAGE + LEAST;

    fn after(change: impl FnOnce(&mut [u8])) -> Contents {
        let mut buffer = [make("key", 7, SIZE), vec![MARKER; 10]].concat();
        change(&mut buffer);
        inspect("key", SIZE, &buffer)
    }

    #[test]
    fn own_bytes_are_identified() {
        assert_eq!(after(|_| {}), Contents::Whole(7));
        assert_eq!(after(|buffer| buffer[..2 * PAGE].fill(MARKER)), Contents::Part(7));
        assert_eq!(after(|buffer| buffer.fill(MARKER)), Contents::Untouched);
    }

    #[test]
    fn some_versions_compress() {
        let shrinks = |version| kvkeep_codec::plan(&make("key", version, SIZE)).encoded_len() < SIZE * 3 / 4;
        assert_eq!([6, 7, 8].map(shrinks), [false, true, true]);
    }

    #[test]
    fn every_other_byte_is_foreign() {
        for other in [make("key", 8, PAGE), make("other", 7, PAGE)] {
            assert_eq!(after(|buffer| buffer[..PAGE].copy_from_slice(&other)), Contents::Foreign);
        }
        assert_eq!(after(|buffer| buffer.copy_within(..PAGE, PAGE)), Contents::Foreign);
        for at in [0, 9, PAGE, SIZE - 1, SIZE] {
            assert_eq!(after(|buffer| buffer[at] ^= 1), Contents::Foreign);
        }
    }
}

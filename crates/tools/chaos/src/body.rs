//! Bodies whose every page names its key, its position and its version, so that a part of one can be identified.

use kvkeep_cluster::{Value, is_blank};

use crate::history::Contents;

pub const PAGE: usize = 4096;
/// Every chunk must begin on a page, and an encrypted one holds 256 bytes fewer.
pub const ENCRYPTED_PAGE: usize = 256;
/// The fewest bytes from which a version can be told.
const LEAST: usize = 16;

/// The nearest size whose last page can be identified.
pub fn legal_size(size: usize, page_bytes: usize) -> usize {
    if size == 0 || (1..LEAST).contains(&(size % page_bytes)) { size + LEAST } else { size }
}

fn page_name(key: &str, page: usize) -> Vec<u8> {
    [key.as_bytes(), &page.to_le_bytes()].concat()
}

pub fn make(key: &str, version: u64, size: usize, page_bytes: usize) -> Vec<u8> {
    let mut body = vec![0; size];
    for (page, bytes) in body.chunks_mut(page_bytes).enumerate() {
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
    swap_head(page);
}

/// A short page would not compress with noise in its first exponents. So those bytes change places with later mantissas.
fn swap_head(page: &mut [u8]) {
    if page.len() == ENCRYPTED_PAGE {
        (1..LEAST).step_by(2).for_each(|high| page.swap(high, LEAST + high - 1));
    }
}

fn version_of(name: &[u8], page: &[u8]) -> Option<u64> {
    let expected = &mut [0; PAGE][..page.len()];
    expected.copy_from_slice(page);
    swap_head(expected);
    let version = Value::version_of(name, expected.get(..LEAST)?)?;
    fill_page(name, version, expected);
    (page == expected).then_some(version)
}

/// What a get of an object of `size` bytes left in a buffer that was blank. Clients deliver whole
/// chunks, so a page that is only partly written counts as foreign.
pub fn inspect(key: &str, size: usize, page_bytes: usize, buffer: &[u8]) -> Contents {
    let (body, beyond) = buffer.split_at(size);
    let (mut version, mut whole) = (None, true);
    for (page, bytes) in body.chunks(page_bytes).enumerate() {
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

    fn after(page_bytes: usize, change: impl FnOnce(&mut [u8])) -> Contents {
        let mut buffer = [make("key", 7, SIZE, page_bytes), vec![MARKER; 10]].concat();
        change(&mut buffer);
        inspect("key", SIZE, page_bytes, &buffer)
    }

    #[test]
    fn own_bytes_are_identified() {
        for page in [PAGE, ENCRYPTED_PAGE] {
            assert_eq!(after(page, |_| {}), Contents::Whole(7));
            assert_eq!(after(page, |buffer| buffer[..2 * page].fill(MARKER)), Contents::Part(7));
            assert_eq!(after(page, |buffer| buffer.fill(MARKER)), Contents::Untouched);
        }
    }

    #[test]
    fn some_versions_compress() {
        for (page, below) in [(PAGE, SIZE * 3 / 4), (ENCRYPTED_PAGE, SIZE * 9 / 10)] {
            let shrinks = |version| kvkeep_codec::plan(&make("key", version, SIZE, page)).encoded_len() < below;
            assert_eq!([6, 7, 8].map(shrinks), [false, true, true]);
        }
    }

    #[test]
    fn every_other_byte_is_foreign() {
        for page in [PAGE, ENCRYPTED_PAGE] {
            for other in [make("key", 8, page, page), make("other", 7, page, page)] {
                assert_eq!(after(page, |buffer| buffer[..page].copy_from_slice(&other)), Contents::Foreign);
            }
            assert_eq!(after(page, |buffer| buffer.copy_within(..page, page)), Contents::Foreign);
            for at in [0, 9, page, SIZE - 1, SIZE] {
                assert_eq!(after(page, |buffer| buffer[at] ^= 1), Contents::Foreign);
            }
        }
    }
}

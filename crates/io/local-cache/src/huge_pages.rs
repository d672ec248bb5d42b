//! A data file in memory gets each huge page just before its first write, so that an empty cache takes no memory.

use std::{collections::HashSet, fs::File, io, ops::Range, sync::Mutex};

use kvkeep_host::{HUGE_PAGE_BYTES, is_in_memory, make_huge_page};

/// The huge pages of one file that have been asked for. `None` if there is no use in asking.
pub struct HugePages(Mutex<Option<HashSet<u64>>>);

impl HugePages {
    pub fn new(file: &File) -> Self {
        Self(Mutex::new(is_in_memory(file).then(HashSet::new)))
    }

    /// Call it before writing `range`. The file grows to no more than `most_bytes`.
    pub fn prepare(&self, file: &File, range: Range<u64>, most_bytes: u64) {
        let page_bytes = HUGE_PAGE_BYTES as u64;
        let mut asked = self.0.lock().unwrap();
        for page in range.start / page_bytes..range.end.div_ceil(page_bytes).min(most_bytes / page_bytes) {
            if asked.as_mut().is_some_and(|asked| asked.insert(page))
                && let Err(error) = make_huge_page(file, page)
                // That only means that another sharer is using the page. A search for memory that fails is slow.
                && error.kind() != io::ErrorKind::WouldBlock
            {
                *asked = None;
            }
        }
    }
}

//! Finds entries in the segments again, after memory has let go of them.

use std::{
    io,
    sync::{Arc, Mutex, MutexGuard},
};

use super::{
    Folder,
    segment::{self, FrameAddress, Record},
};
use crate::{LogIndex, entry::Entry};

const READ_BACK_BYTES: u64 = 4 << 20;

/// The frames that hold entries, each with the index that its entries follow. Those indexes rise.
#[derive(Clone, Default)]
pub(super) struct Frames(Arc<Mutex<Vec<(LogIndex, FrameAddress)>>>);

impl Frames {
    fn lock(&self) -> MutexGuard<'_, Vec<(LogIndex, FrameAddress)>> {
        self.0.lock().expect("nothing panics under this lock")
    }

    pub fn note(&self, record: &Record, place: FrameAddress) {
        let mut frames = self.lock();
        let kept = frames.partition_point(|(after, _)| *after < record.after.index);
        frames.truncate(kept);
        if !record.entries.is_empty() && frames.last().is_none_or(|(_, last)| *last != place) {
            frames.push((record.after.index, place));
        }
    }

    pub fn forget_before(&self, segment: u64) {
        self.lock().retain(|(_, place)| place.segment >= segment);
    }

    /// Some entries from `first` on. The last of them may have been replaced since, which their terms show.
    pub fn read(&self, folder: &dyn Folder, first: LogIndex) -> io::Result<Vec<Entry>> {
        let places: Vec<FrameAddress> = {
            let frames = self.lock();
            let start = frames.partition_point(|(after, _)| *after < first).saturating_sub(1);
            frames[start..].iter().take(1024).map(|(_, place)| *place).collect()
        };
        let (mut entries, mut weight) = (Vec::new(), 0);
        for places in places.chunk_by(|a, b| a.segment == b.segment) {
            let file = folder.open(&segment::name(places[0].segment))?;
            for place in places {
                // A frame is read to its end, since a later record in it may replace an earlier one.
                let mut follows = true;
                for record in segment::read_frame(&*file, *place)? {
                    let start = record.after.index + 1;
                    follows = start <= first + entries.len() as u64;
                    if !follows {
                        continue;
                    }
                    entries.truncate(start.saturating_sub(first) as usize);
                    let wanted = record.entries.into_iter().skip(first.saturating_sub(start) as usize);
                    entries.extend(wanted.inspect(|entry| weight += entry.weight()));
                }
                if !follows || weight >= READ_BACK_BYTES {
                    return Ok(entries);
                }
            }
        }
        Ok(entries)
    }
}

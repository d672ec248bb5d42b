//! The order of events that every sharer follows.
//!
//! The kernel puts appends to one file in one order, and no process holds anything between its calls. So the log
//! needs no lock, and a sharer that is killed or frozen blocks no one.
//!
//! The log is a series of [generations](crate::generation). The author of a record that fell past a generation's end
//! appends it again. Whoever reaches the end makes the next generation, unless another was quicker. The highest in the
//! folder is the one that counts.

use std::{
    collections::HashMap,
    fs::File,
    io,
    os::unix::fs::MetadataExt,
    path::Path,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use crate::{
    files::{Data, Folder},
    generation::{self, Generation, Start},
    ledger::{Event, Ledger, Sharer},
    pages::PAGE_BYTES,
};

/// How often in a row a sharer starts over because the folder changed under it.
const ATTEMPTS: usize = 16;

/// The pages of a cache of this many bytes in all. For each page, two generations take at most 170 bytes each, and a
/// snapshot at most 85 for each sharer that is writing one. The rest of the allowance is for the file system's own blocks.
pub fn pages_within(bytes: u64) -> u32 {
    (bytes.saturating_sub(2 * PAGE_BYTES) / (PAGE_BYTES + 1024)).try_into().unwrap_or(u32::MAX)
}

/// One sharer's view of the folder.
pub struct Log {
    folder: Folder,
    /// The size to give a cache that has to be made anew.
    pages: u32,
    pub me: Sharer,
    pub ledger: Ledger,
    pub data: Arc<Data>,
    /// When this sharer last read a record by each of the others. It is never earlier than the truth.
    pub heard: HashMap<Sharer, Instant>,
    /// Every record from before this moment has been read.
    read_at: Instant,
    generation: Option<Generation>,
}

struct Replayed {
    found_own: bool,
    ended: bool,
}

impl Log {
    pub fn open(folder: &Path, pages: u32, me: Sharer) -> io::Result<Self> {
        let folder = Folder::new(folder)?;
        let mut log = Self {
            data: folder.open_data()?,
            folder,
            pages,
            me,
            ledger: Ledger::default(),
            heard: HashMap::new(),
            read_at: Instant::now(),
            generation: None,
        };
        log.folder.set_wanted_pages(pages)?;
        log.catch_up()?;
        if log.ledger.pages() != pages || log.data.file.metadata()?.len() > u64::from(pages) * PAGE_BYTES {
            log.resize(pages)?;
        }
        Ok(log)
    }

    pub fn folder(&self) -> &Path {
        self.folder.path()
    }

    /// The cache's size, unless it has had to shrink.
    pub fn wanted_pages(&self) -> io::Result<u32> {
        Ok(self.folder.wanted_pages()?.unwrap_or(self.ledger.pages()))
    }

    /// How long a sharer is known to have appended nothing, as of the last look at the log.
    pub fn silence(&mut self, sharer: Sharer) -> Duration {
        self.read_at.saturating_duration_since(*self.heard.entry(sharer).or_insert_with(Instant::now))
    }

    /// It cuts the file first, since the log too needs room in a file system that is full.
    pub fn resize(&mut self, pages: u32) -> io::Result<()> {
        let cut = |data: &File| data.set_len(data.metadata()?.len().min(u64::from(pages) * PAGE_BYTES));
        cut(&self.data.file)?;
        self.append(Event::Resize { pages })?;
        cut(&self.data.file)?;
        // The present generation has the length that suited the old size.
        self.move_on(false)
    }

    /// Drops every object, and the bytes of every page.
    pub fn erase(&mut self) -> io::Result<()> {
        self.catch_up()?;
        let pages = match self.ledger.pages() {
            // Another sharer is between the two steps below.
            0 => self.folder.wanted_pages()?.unwrap_or(self.pages),
            pages => pages,
        };
        self.data.file.set_len(0)?;
        self.append(Event::Resize { pages: 0 })?;
        self.append(Event::Resize { pages })?;
        // A sharer may have been in the middle of a write.
        self.data.file.set_len(0)?;
        // Or a power cut could bring the bytes back, beside a note that they are gone.
        self.data.file.sync_all()
    }

    /// On return the ledger holds the event's outcome.
    pub fn append(&mut self, event: Event) -> io::Result<()> {
        for _ in 0..ATTEMPTS {
            if let Some(generation) = &self.generation {
                generation.append(self.me, event)?;
                if self.replay()?.found_own {
                    return Ok(());
                }
            }
            self.move_on(false)?;
            self.catch_up()?;
        }
        Err(unsettled())
    }

    /// Brings the ledger up to date with what the others have appended.
    pub fn catch_up(&mut self) -> io::Result<()> {
        for _ in 0..ATTEMPTS {
            let wiped = self.data.file.metadata()?.nlink() == 0;
            if !wiped && !self.replay()?.ended {
                return Ok(());
            }
            self.move_on(wiped)?;
        }
        Err(unsettled())
    }

    fn replay(&mut self) -> io::Result<Replayed> {
        let Some(generation) = &mut self.generation else { return Ok(Replayed { found_own: false, ended: true }) };
        self.read_at = Instant::now();
        let mut found_own = false;
        let ended = generation.replay(|author, event| {
            self.ledger.apply(event);
            self.heard.insert(author, Instant::now());
            found_own |= author == self.me;
        })?;
        Ok(Replayed { found_own, ended })
    }

    /// Leaves the present generation for the newest, which it makes first if no one else has.
    fn move_on(&mut self, wiped: bool) -> io::Result<()> {
        self.data = self.folder.open_data()?;
        // A number whose file is gone means nothing: after a wipe, a newcomer may have begun to count again.
        let mut spent = self.generation.as_ref().and_then(Generation::listed_number);
        if wiped || self.generation.is_none() {
            self.generation = None;
            self.ledger = Ledger::default();
            self.ledger.apply(Event::Resize { pages: self.pages });
            if self.folder.wanted_pages()?.is_none() {
                self.folder.set_wanted_pages(self.pages)?;
            }
        }
        for _ in 0..ATTEMPTS {
            let newest = self.folder.newest_log()?;
            match newest {
                Some(number) if newest > spent => {
                    if self.enter(number)? {
                        return Ok(());
                    }
                    spent = newest;
                }
                _ => self.make_generation_after(spent)?,
            }
        }
        Err(unsettled())
    }

    fn make_generation_after(&self, spent: Option<u64>) -> io::Result<()> {
        let number = spent.map_or(0, |spent| spent.saturating_add(1));
        let previous = self.generation.as_ref().filter(|it| spent.is_some() && it.listed_number() == spent);
        match previous {
            Some(previous) if previous.can_be_continued(&self.folder)? => {
                if previous.continue_as(&self.folder, number)? {
                    // That takes about a second for 300,000 objects. If it fails, the next generation gets a snapshot.
                    let folder = self.folder.clone();
                    let write = move || drop(generation::write_snapshot(&folder, number));
                    thread::Builder::new().name("kvkeep-snapshot".into()).spawn(write)?;
                }
                Ok(())
            }
            _ => Start::create(&self.folder, number, &self.ledger),
        }
    }

    /// False if that generation is damaged or gone.
    fn enter(&mut self, number: u64) -> io::Result<bool> {
        let Some(start) = Start::open(&self.folder, number)? else { return Ok(false) };
        let oldest_needed = if start.stands_alone(&self.folder)? { number } else { number.saturating_sub(1) };
        if !self.generation.as_ref().is_some_and(|present| start.follows(present)) {
            let Some(ledger) = start.restore(&self.folder)? else { return Ok(false) };
            self.ledger = ledger;
            // Records may have been missed, so nothing is known of who has been silent.
            self.heard.clear();
        }
        self.generation = Some(start.begin(&self.ledger));
        self.folder.remove_before(oldest_needed)?;
        Ok(true)
    }
}

fn unsettled() -> io::Error {
    io::Error::other("its files keep changing")
}

//! A node's disks, by their places on its command line. One that is slow to open takes its place when it has.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use kvkeep_protocol::NamespaceId;

use crate::{disk_threads::DiskThreads, volume::Volume};

pub(crate) struct Volumes {
    /// Each place's queue of I/Os, which is there before its disk.
    pub queues: Vec<Arc<DiskThreads>>,
    places: Vec<Place>,
}

#[derive(Default)]
struct Place {
    volume: OnceLock<Arc<Volume>>,
    /// A later copy of its disk has opened since.
    is_displaced: AtomicBool,
}

impl Volumes {
    pub fn new(places: usize) -> Self {
        let (queues, places) = (0..places).map(|_| Default::default()).unzip();
        Self { queues, places }
    }

    pub fn places(&self) -> usize {
        self.places.len()
    }

    pub fn fill(&self, place: usize, volume: Arc<Volume>) {
        self.place_of(volume.namespace()).inspect(|&rival| self.places[rival].is_displaced.store(true, Relaxed));
        assert!(self.places[place].volume.set(volume).is_ok(), "a disk opens once");
    }

    pub fn get(&self, place: usize) -> Option<&Arc<Volume>> {
        self.places[place].volume.get()
    }

    pub fn place_of(&self, namespace: NamespaceId) -> Option<usize> {
        self.places.iter().position(|place| {
            place.volume.get().is_some_and(|volume| volume.namespace() == namespace)
                && !place.is_displaced.load(Relaxed)
        })
    }

    pub fn iter(&self) -> impl Iterator<Item = &Arc<Volume>> {
        self.places.iter().filter_map(|place| place.volume.get())
    }
}

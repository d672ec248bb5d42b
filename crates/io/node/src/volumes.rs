//! A node's disks, by their places. One that is slow to open, or is added later, takes its place when it has opened.

use std::sync::{
    Arc, RwLock,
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
    volume: RwLock<Option<Arc<Volume>>>,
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
        self.queues[place].reopen();
        self.places[place].is_displaced.store(false, Relaxed);
        assert!(self.places[place].volume.write().unwrap().replace(volume).is_none(), "a place has one disk");
    }

    pub fn take(&self, place: usize) -> Option<Arc<Volume>> {
        self.places[place].volume.write().unwrap().take()
    }

    pub fn get(&self, place: usize) -> Option<Arc<Volume>> {
        self.places[place].volume.read().unwrap().clone()
    }

    pub fn place_of(&self, namespace: NamespaceId) -> Option<usize> {
        self.places.iter().position(|place| {
            place.volume.read().unwrap().as_ref().is_some_and(|volume| volume.namespace() == namespace)
                && !place.is_displaced.load(Relaxed)
        })
    }

    pub fn iter(&self) -> impl Iterator<Item = Arc<Volume>> {
        (0..self.places()).filter_map(|place| self.get(place))
    }
}

//! Puts and gets that go on in the background while a test breaks things. They stay too light to cause eviction.

use std::{
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread::{self, JoinHandle},
    time::Duration,
};

use anyhow::{Context, Result};
use kvkeep::{Answer, Client, Status};
use kvkeep_cluster::Driver;

use super::{KB, Objects, Rig, count, eventually};

const WRITERS: usize = 2;
const PAUSE: Duration = Duration::from_millis(15);

#[derive(Default)]
struct Shared {
    driver: Driver,
    next: AtomicUsize,
    saved: Mutex<Vec<usize>>,
    hits: AtomicUsize,
    /// Of keys whose put had been acknowledged.
    misses: AtomicUsize,
    last_answers: Mutex<Vec<Answer>>,
}

pub struct Load {
    series: Objects,
    shared: Arc<Shared>,
    /// Taken at the end.
    thread: Option<JoinHandle<Result<()>>>,
}

impl Load {
    /// Returns once it is under way.
    pub fn start(rig: &Rig) -> Result<Self> {
        Self::through(rig.new_client()?)
    }

    pub fn through(client: Client) -> Result<Self> {
        static LOADS: AtomicUsize = AtomicUsize::new(0);
        let series = Objects::new(&format!("load{}", LOADS.fetch_add(1, Relaxed)), 0, &[KB, 5 * KB, 12 * KB]);
        let shared = Arc::<Shared>::default();
        let thread = thread::spawn({
            let (series, shared) = (series.clone(), shared.clone());
            move || shared.driver.repeat(0..WRITERS, |_| put_and_get(&client, &series, &shared))
        });
        let load = Self { series, shared, thread: Some(thread) };
        load.goes_on()?;
        Ok(load)
    }

    /// Waits for puts and gets that begin after now to succeed.
    pub fn goes_on(&self) -> Result<()> {
        let done = || (self.shared.saved.lock().unwrap().len(), self.shared.hits.load(Relaxed));
        let (saved, hits) = done();
        eventually("the load to go on", || {
            let failed = self.thread.iter().any(JoinHandle::is_finished);
            Ok(failed || done().0 > saved + WRITERS && done().1 > hits + WRITERS)
        })
        .with_context(|| format!("the last put and gets: {:?}", self.shared.last_answers.lock().unwrap()))
    }

    /// For faults that lose objects: the load goes on, and no byte was wrong. Gives the acknowledged objects.
    pub fn end(mut self) -> Result<Objects> {
        self.goes_on()?;
        self.shared.driver.stop();
        self.thread.take().unwrap().join().unwrap()?;
        Ok(self.series.numbered(self.shared.saved.lock().unwrap().clone()))
    }

    /// As [`Load::end`], and no acknowledged object ever missed or misses now.
    pub fn end_intact(self, rig: &Rig) -> Result<Objects> {
        let shared = self.shared.clone();
        let saved = self.end()?;
        assert_eq!(shared.misses.load(Relaxed), 0, "misses of acknowledged objects");
        rig.all_hit(&saved)?;
        Ok(saved)
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.shared.driver.stop();
    }
}

fn put_and_get(client: &Client, series: &Objects, shared: &Shared) -> Result<()> {
    let number = shared.next.fetch_add(1, Relaxed);
    let put = series.numbered([number]).try_put(client)?;
    let saved = put[0].status == Status::Saved;
    let mut all = shared.saved.lock().unwrap();
    all.extend(saved.then_some(number));
    // The newest object, which a failover is likeliest to lose, and an older one.
    let chosen: Vec<_> = all.last().into_iter().chain(all.get(number * 7919 % all.len().max(1))).copied().collect();
    drop(all);
    let answers = series.numbered(chosen).try_get(client)?;
    shared.hits.fetch_add(count(&answers, Status::Hit).min(1), Relaxed);
    shared.misses.fetch_add(count(&answers, Status::Miss), Relaxed);
    *shared.last_answers.lock().unwrap() = [put, answers].concat();
    thread::sleep(PAUSE);
    Ok(())
}

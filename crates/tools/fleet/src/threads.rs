//! The threads that the fleet's members run on. Each member stays on one, with its sockets and its alarm.

use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    io,
    sync::{Arc, LazyLock},
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::{
    runtime::{Builder, Handle},
    sync::{Notify, oneshot},
    task::yield_now,
    time::timeout,
};

use crate::member::Member;

/// Over loopback it is the sender that pays for waking the receiver, which a master does not on a real network. A thread
/// that naps before it looks at its sockets seldom needs waking. The nap counts in every latency.
const NAP: Duration = Duration::from_micros(100);
/// Tokio's timers fire up to this late, so an alarm that is nearer is watched for between naps.
const TIMER_SLACK: Duration = Duration::from_millis(2);

pub static COUNT: LazyLock<usize> =
    LazyLock::new(|| thread::available_parallelism().map_or(1, |cores| (cores.get() * 3).div_ceil(8)));

/// Where members sort their reports. In a real fleet that takes no core from a master, so here it gets only a few.
pub static REPORTERS: LazyLock<rayon::ThreadPool> = LazyLock::new(|| {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(COUNT.div_ceil(2)).thread_name(|_| "reports".into());
    pool.build().expect("a few threads can be started")
});

/// Wakes one thread's members when they have something due.
#[derive(Default)]
pub struct Alarms {
    members: Mutex<Vec<Arc<Mutex<Member>>>>,
    set: Mutex<BinaryHeap<Reverse<(Instant, usize)>>>,
    sooner: Notify,
}

impl Alarms {
    /// `make` is given the member's number for [`Self::set`].
    pub fn add(&self, make: impl FnOnce(usize) -> Arc<Mutex<Member>>) -> Arc<Mutex<Member>> {
        let mut members = self.members.lock();
        let member = make(members.len());
        members.push(member.clone());
        member
    }

    pub fn set(&self, at: Instant, member: usize) {
        let mut set = self.set.lock();
        set.push(Reverse((at, member)));
        if set.peek() == Some(&Reverse((at, member))) {
            self.sooner.notify_one();
        }
    }

    fn next(&self) -> Option<(Instant, usize)> {
        self.set.lock().peek().map(|next| next.0)
    }

    async fn run(self: Arc<Self>) {
        let mut awake_since = Instant::now();
        loop {
            let now = Instant::now();
            while let Some((at, member)) = self.next().filter(|(at, _)| *at <= now) {
                self.set.lock().pop();
                self.members.lock()[member].lock().ring(at);
            }
            let idle = self.next().map_or(Duration::MAX, |(at, _)| at.saturating_duration_since(now));
            if idle > TIMER_SLACK {
                let _ = timeout(idle - TIMER_SLACK, self.sooner.notified()).await;
            } else if awake_since.elapsed() < NAP {
                thread::sleep(NAP);
            }
            awake_since = Instant::now();
            yield_now().await;
        }
    }
}

pub struct Thread {
    pub runtime: Handle,
    pub alarms: Arc<Alarms>,
    running: Option<(oneshot::Sender<()>, thread::JoinHandle<()>)>,
}

impl Thread {
    pub fn start() -> io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().on_thread_park(|| thread::sleep(NAP)).build()?;
        let (handle, alarms, (stop, stopped)) =
            (runtime.handle().clone(), Arc::<Alarms>::default(), oneshot::channel());
        runtime.spawn(alarms.clone().run());
        let thread = thread::Builder::new().name("members".into()).spawn(move || {
            kvkeep_host::run_promptly();
            let _ = runtime.block_on(stopped);
        })?;
        Ok(Self { runtime: handle, alarms, running: Some((stop, thread)) })
    }
}

impl Drop for Thread {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            // A panic there has been printed already.
            let _ = thread.join();
        }
        self.alarms.members.lock().clear();
    }
}

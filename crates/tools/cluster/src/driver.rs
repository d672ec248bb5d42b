//! The load driver of the benchmarks, the chaos tool and the process tests.
//!
//! Load is a schedule: calls, each with the time at which it is due. Each caller has a thread, which takes the next
//! call, waits until it is due, and makes it. So while a caller is free, the schedule never waits for the cluster.

use std::{
    mem,
    sync::{
        Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;

use crate::interrupted;

/// The longest sleep between two looks at whether the load has been stopped.
const NAP: Duration = Duration::from_millis(100);

/// A clock for schedules. Everything that runs by it ends when it is stopped, when a call fails, or on an interrupt.
pub struct Driver {
    start: Instant,
    is_stopped: AtomicBool,
}

impl Default for Driver {
    fn default() -> Self {
        Self::starting_at(Instant::now())
    }
}

impl Driver {
    pub fn starting_at(start: Instant) -> Self {
        Self { start, is_stopped: AtomicBool::new(false) }
    }

    pub fn start(&self) -> Instant {
        self.start
    }

    /// Zero until the start.
    pub fn now(&self) -> Duration {
        self.start.elapsed()
    }

    pub fn stop(&self) {
        self.is_stopped.store(true, Relaxed);
    }

    pub fn is_running(&self) -> bool {
        !self.is_stopped.load(Relaxed) && !interrupted()
    }

    /// False if the load ended first.
    pub fn sleep_until(&self, time: Duration) -> bool {
        while self.is_running() {
            match (self.start + time).checked_duration_since(Instant::now()) {
                Some(left) => thread::sleep(left.min(NAP)),
                None => return true,
            }
        }
        false
    }

    /// Makes the calls of a schedule, whose times must not decrease. Returns their results in the schedule's order.
    pub fn play<Caller: Send, Call, T: Send>(
        &self,
        callers: impl IntoIterator<Item = Caller>,
        schedule: impl Iterator<Item = (Duration, Call)> + Send,
        make: impl Fn(&mut Caller, Duration, Call) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        let schedule = Mutex::new(schedule.enumerate());
        let take_next = || schedule.lock().expect("a schedule does not panic").next();
        let keep_calling = |mut caller: Caller| {
            let mut results = Vec::new();
            while let Some((number, (due, call))) = take_next()
                && self.sleep_until(due)
            {
                // A failure or a panic here must end the other callers too.
                let stop = StopOnDrop(self);
                let result = make(&mut caller, due, call)?;
                mem::forget(stop);
                results.push((number, result));
            }
            Ok(results)
        };
        let mut results = Vec::from_iter(in_parallel(callers, keep_calling)?.into_iter().flatten());
        results.sort_unstable_by_key(|(number, _)| *number);
        Ok(results.into_iter().map(|(_, result)| result).collect())
    }

    /// When calls are due, from the start until `end`.
    ///
    /// With a rate, in calls a second, the loop is open: each call is due at a random instant of its own interval, so
    /// that clients are not in step. Without one it is closed: a call is due whenever a caller becomes free.
    pub fn arrivals(&self, rate: Option<f64>, end: Duration) -> impl Iterator<Item = Duration> + Send {
        let due = move |number: u64| match rate {
            Some(rate) => Duration::from_secs_f64((number as f64 + rand::random::<f64>()) / rate),
            None => self.now(),
        };
        (0..).map(due).take_while(move |due| *due < end)
    }

    /// Each caller repeats `step` until the load is stopped.
    pub fn repeat<Caller: Send>(
        &self,
        callers: impl IntoIterator<Item = Caller>,
        step: impl Fn(&mut Caller) -> Result<()> + Sync,
    ) -> Result<()> {
        let schedule = self.arrivals(None, Duration::MAX).map(|due| (due, ()));
        self.play(callers, schedule, |caller, _, ()| step(caller)).map(drop)
    }

    /// Runs `load` on another thread, and stops it when `work` has ended or panicked.
    pub fn during<T>(&self, load: impl FnOnce() -> Result<()> + Send, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let work_and_stop = || {
            let _stop = StopOnDrop(self);
            work()
        };
        let ((), result) = side_by_side(load, work_and_stop)?;
        Ok(result)
    }
}

struct StopOnDrop<'a>(&'a Driver);

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.stop();
    }
}

/// Gives each item a thread.
pub fn in_parallel<I: Send, T: Send>(
    items: impl IntoIterator<Item = I>,
    work: impl Fn(I) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    thread::scope(|scope| {
        let running: Vec<_> = items.into_iter().map(|item| scope.spawn(|| work(item))).collect();
        running.into_iter().map(join).collect()
    })
}

/// Runs `other` on a new thread, and `own` on this one. If both fail, the error is that of `other`.
pub fn side_by_side<A: Send, B>(
    other: impl FnOnce() -> Result<A> + Send,
    own: impl FnOnce() -> Result<B>,
) -> Result<(A, B)> {
    thread::scope(|scope| {
        let running = scope.spawn(other);
        let own = own();
        Ok((join(running)?, own?))
    })
}

fn join<T>(thread: thread::ScopedJoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use anyhow::bail;

    use super::*;

    #[test]
    fn no_call_is_early_and_results_keep_the_order_of_the_schedule() {
        let driver = Driver::default();
        let schedule = driver.arrivals(Some(2000.0), Duration::MAX).zip(0..100);
        let make = |_: &mut _, due, number| Ok((number, driver.now() >= due));
        let results = driver.play(0..4, schedule, make).unwrap();
        assert_eq!(results, Vec::from_iter((0..100).map(|number| (number, true))));
    }

    #[test]
    fn a_call_does_not_wait_for_an_earlier_one() {
        let both_under_way = Barrier::new(2);
        let driver = Driver::default();
        let schedule = driver.arrivals(None, Duration::MAX).zip(0..2);
        let make = |_: &mut _, _, _| Ok(both_under_way.wait().is_leader());
        let leaders = driver.play(0..2, schedule, make).unwrap();
        assert_ne!(leaders[0], leaders[1]);
    }

    #[test]
    fn one_failure_ends_every_caller() {
        let step = |caller: &mut u32| if *caller == 2 { bail!("wrong bytes") } else { Ok(()) };
        assert_eq!(Driver::default().repeat(0..4, step).unwrap_err().to_string(), "wrong bytes");
    }

    #[test]
    #[should_panic(expected = "the test failed")]
    fn a_panic_beside_an_endless_load_stops_it() {
        let driver = Driver::default();
        let _: Result<()> = driver.during(|| driver.repeat(0..2, |_| Ok(())), || panic!("the test failed"));
    }
}

//! Which of a drive's I/Os go to the device, and when.
//!
//! A device serves what it has been given in its own order, so a read waits for the writes that are already there. Each
//! direction therefore has only as many I/Os in flight as the device gets through in about [`TARGET`]. While reads wait
//! for room, writes keep only their least.

use std::{collections::VecDeque, mem, ops::RangeInclusive, time::Duration};

use kvkeep_protocol::{Time, mount::Gauge};

use crate::meter::Meter;

/// A tenth of what a load may take, since it waits for its table and then for its chunks.
const TARGET: Duration = Duration::from_millis(10);
/// I/Os in flight, of reads and of writes. Flash needs several at once to reach its rate, and gains nothing past these.
const DEPTHS: [RangeInclusive<usize>; 2] = [8..=40, 2..=24];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Read,
    Write,
}

/// An I/O that is in flight.
#[must_use = "it keeps its place on the device until it is finished"]
pub struct Issued {
    direction: Direction,
    bytes: u64,
    asked: Time,
    at: Time,
    /// How many were then in flight in its direction, itself included.
    depth: usize,
}

/// `J` is whatever the driver needs to carry an I/O out.
pub struct DriveQueue<J> {
    /// By [`Direction`].
    sides: [Side<J>; 2],
}

struct Waiting<J> {
    bytes: u64,
    asked: Time,
    job: J,
}

struct Side<J> {
    waiting: VecDeque<Waiting<J>>,
    in_flight: usize,
    depth: usize,
    /// Of what is waiting or in flight.
    bytes: u64,
    /// When an I/O last ended, or one was asked for while there was none.
    last_progress: Time,
    /// Whether the last I/O to end took longer than [`TARGET`] from when it was asked for.
    was_late: bool,
    /// Its busy time has been counted up to here.
    counted_to: Time,
    /// Since the last measurement: the I/Os that have ended, and the time that all have spent in flight.
    ended: u32,
    time_in_flight: Duration,
    meter: Meter,
}

impl<J> Side<J> {
    fn is_idle(&self) -> bool {
        self.waiting.is_empty() && self.in_flight == 0
    }

    fn is_full(&self) -> bool {
        self.waiting.len() + self.in_flight > self.depth
    }

    fn count_time(&mut self, now: Time) {
        if self.in_flight > 0 {
            self.meter.worked(now - self.counted_to, self.is_full());
        }
        self.time_in_flight += (now - self.counted_to) * self.in_flight as u32;
        self.counted_to = now;
    }
}

impl<J> Default for DriveQueue<J> {
    fn default() -> Self {
        let side = |depths: RangeInclusive<usize>| Side {
            waiting: VecDeque::new(),
            in_flight: 0,
            depth: *depths.start(),
            bytes: 0,
            last_progress: Time::default(),
            was_late: false,
            counted_to: Time::default(),
            ended: 0,
            time_in_flight: Duration::ZERO,
            meter: Meter::default(),
        };
        Self { sides: DEPTHS.map(side) }
    }
}

impl<J> DriveQueue<J> {
    pub fn push(&mut self, now: Time, direction: Direction, bytes: u64, job: J) {
        let side = &mut self.sides[direction as usize];
        if side.is_idle() {
            side.last_progress = now;
        }
        side.waiting.push_back(Waiting { bytes, asked: now, job });
        side.bytes += bytes;
    }

    /// Whether transfers wait for the device, because it is slow, full or stalled.
    pub fn is_behind(&self, now: Time, direction: Direction) -> bool {
        let side = &self.sides[direction as usize];
        !side.is_idle() && (side.was_late || now - side.last_progress > TARGET)
    }

    /// How many times [`Self::pop`] would give an I/O.
    pub fn ready(&self) -> usize {
        self.ready_in(Direction::Read) + self.ready_in(Direction::Write)
    }

    fn ready_in(&self, direction: Direction) -> usize {
        let side = &self.sides[direction as usize];
        let gives_way = direction == Direction::Write && self.sides[Direction::Read as usize].is_full();
        let depth = if gives_way { *DEPTHS[direction as usize].start() } else { side.depth };
        side.waiting.len().min(depth.saturating_sub(side.in_flight))
    }

    /// The next I/O to carry out, if the device has room for one.
    pub fn pop(&mut self, now: Time) -> Option<(Issued, J)> {
        let direction = [Direction::Read, Direction::Write].into_iter().find(|it| self.ready_in(*it) > 0)?;
        let side = &mut self.sides[direction as usize];
        side.count_time(now);
        let Waiting { bytes, asked, job } = side.waiting.pop_front()?;
        side.in_flight += 1;
        Some((Issued { direction, bytes, asked, at: now, depth: side.in_flight }, job))
    }

    pub fn finish(&mut self, now: Time, Issued { direction, bytes, asked, at, depth }: Issued) {
        let side = &mut self.sides[direction as usize];
        let depths = &DEPTHS[direction as usize];
        side.count_time(now);
        if now - at > TARGET {
            side.depth = side.depth.min(depth - 1).max(*depths.start());
        } else if side.is_full() {
            side.depth = side.depth.max(depth + 1).min(*depths.end());
        }
        side.in_flight -= 1;
        side.last_progress = now;
        side.was_late = now - asked > TARGET;
        side.ended = side.ended.saturating_add(1);
        side.bytes -= bytes;
        side.meter.moved(bytes);
    }

    /// What one direction has done since the last call, and whether the device was what held it back.
    pub fn measure(&mut self, now: Time, direction: Direction) -> (Gauge, bool) {
        let side = &mut self.sides[direction as usize];
        side.count_time(now);
        // A slow drive's peers are given little read-ahead, so its queue may be short. Its I/Os are slow all the same.
        let is_slow = mem::take(&mut side.time_in_flight) > TARGET * mem::take(&mut side.ended);
        if is_slow {
            side.meter.count_all_work_as_full();
        }
        let is_the_limit = side.meter.was_full(now);
        (side.meter.read(now, side.bytes), is_the_limit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1_000_000;
    const MS: Duration = Duration::from_millis(1);

    /// Runs a device that serves a megabyte a millisecond in the order given, for a second. `offer` is called each
    /// millisecond. Gives how long each read and each write took.
    fn run(queue: &mut DriveQueue<Time>, offer: impl Fn(&mut DriveQueue<Time>, Time)) -> [Vec<Duration>; 2] {
        let (mut device, mut times) = (VecDeque::new(), [Vec::new(), Vec::new()]);
        for millisecond in 0..1000 {
            let now = Time(MS * millisecond);
            offer(queue, now);
            device.extend(std::iter::from_fn(|| queue.pop(now)));
            if let Some((issued, asked)) = device.pop_front() {
                times[issued.direction as usize].push(now + MS - asked);
                queue.finish(now + MS, issued);
            }
        }
        times
    }

    #[test]
    fn reads_pass_any_backlog_of_writes_which_get_the_rest() {
        let [reads, writes] = run(&mut DriveQueue::default(), |queue, now| {
            (0..4).for_each(|_| queue.push(now, Direction::Write, MB, now));
            if now.0.as_millis() % 5 == 0 {
                queue.push(now, Direction::Read, MB, now);
            }
        });
        assert!(reads.iter().all(|took| *took < 2 * TARGET), "{reads:?}");
        assert!(reads.len() >= 195 && writes.len() >= 795);
    }

    #[test]
    fn a_drive_is_behind_only_while_its_work_is_slow() {
        let (mut queue, at) = (DriveQueue::default(), |millisecond| Time(MS * millisecond));
        let is_behind = |queue: &DriveQueue<()>, millisecond| queue.is_behind(at(millisecond), Direction::Read);
        (0..3).for_each(|_| queue.push(at(100), Direction::Read, MB, ()));
        let [first, second, third] = [(); 3].map(|()| queue.pop(at(100)).unwrap().0);
        queue.finish(at(101), first);
        assert!(!is_behind(&queue, 105) && is_behind(&queue, 120) && !queue.is_behind(at(120), Direction::Write));
        queue.finish(at(130), second);
        assert!(is_behind(&queue, 130));
        queue.finish(at(131), third);
        assert!(!is_behind(&queue, 500));
    }

    #[test]
    fn a_flood_of_reads_leaves_writes_a_floor_and_shows_the_rate() {
        let queue = &mut DriveQueue::default();
        let [reads, writes] = run(queue, |queue, now| {
            [Direction::Read, Direction::Read, Direction::Write]
                .into_iter()
                .for_each(|it| queue.push(now, it, MB, now));
        });
        assert!((100..=250).contains(&writes.len()), "{}", writes.len());
        let (gauge, is_the_limit) = queue.measure(Time(MS * 1000), Direction::Read);
        assert!(is_the_limit && gauge.rate.abs_diff(reads.len() as u64 * MB) < 10 * MB, "{gauge:?}");
    }
}

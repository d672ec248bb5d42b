//! Conversations in eight groups whose masters stall now and then: what a client finds, how long it waits, and whom it asks.

use std::{collections::BTreeSet, time::Duration};

use kvkeep_client_core::{Call, choice::Chosen};
use kvkeep_protocol::{objects::*, *};

use crate::{groups::*, stage::*};

const GROUPS: usize = 8;
const TURN: usize = 24;

/// When the master at this connection is next awake, from a millisecond on.
type Awake = fn(u64, u64) -> u64;

struct Cache {
    stage: Stage,
    stored: [BTreeSet<KeyDigest>; GROUPS],
    awake: Awake,
    /// By when each is answered.
    owed: Vec<(u64, Sent)>,
    probes: usize,
}

fn random(a: u64, b: u64) -> u64 {
    u64::from_le_bytes(*blake3::hash(&[a.to_le_bytes(), b.to_le_bytes()].concat()).as_bytes().first_chunk().unwrap())
}

fn prompt(system: usize, talk: usize, turns: usize) -> Vec<KeyDigest> {
    let key = |at| KeyDigest::from(if at < system { at } else { talk << 32 | at } as u128);
    (0..system + turns * TURN).map(key).collect()
}

impl Cache {
    /// Every group has the system prompt.
    fn new(system: usize) -> Self {
        let stored = [(); GROUPS].map(|()| prompt(system, 0, 0).into_iter().collect());
        Self { stage: with_groups(GROUPS as u64), stored, awake: |_, now| now, owed: Vec::new(), probes: 0 }
    }

    fn now(&self) -> u64 {
        self.stage.now.0.as_millis() as u64
    }

    /// A round trip takes a millisecond.
    fn pass_a_millisecond(&mut self) {
        let now = self.now() + 1;
        self.probes += self.stage.sent.len();
        self.owed.extend(self.stage.sent.drain(..).map(|sent| ((self.awake)(sent.master, now), sent)));
        self.stage.wait_ms(1);
        for (_, sent) in Vec::from_iter(self.owed.extract_if(.., |(due, _)| *due <= now)) {
            let Request::Probe(sample) = &sent.request else { panic!("{sent:?}") };
            let held = sample.iter().take_while(|key| self.stored[sent.master as usize / 10].contains(key)).count();
            self.stage
                .reply(&sent, Reply::Probed(Probed { held: held as u8, capacity: 1 << 30, recent_writes: 1 << 20 }));
        }
    }

    fn choose(&mut self, keys: &[KeyDigest]) -> (Chosen, u64) {
        (0..40).for_each(|_| self.pass_a_millisecond());
        let (call, began) =
            (self.stage.start_within(Call::Choose(keys.to_vec().into()), Duration::from_secs(5)), self.now());
        while self.stage.result(call).is_none() {
            self.pass_a_millisecond();
        }
        (chosen(&self.stage, call).unwrap(), self.now() - began)
    }

    /// Plays this turn of each conversation. Gives the waits of those that lost an earlier turn, and those of all, in order.
    fn play(&mut self, system: usize, talks: impl Iterator<Item = usize>, turn: usize) -> (Vec<u64>, Vec<u64>) {
        let (mut short, mut waits) = (Vec::new(), Vec::new());
        for keys in talks.map(|talk| prompt(system, talk, turn)) {
            let (chosen, wait) = self.choose(&keys);
            let held = |stored: &BTreeSet<KeyDigest>| keys.iter().take_while(|key| stored.contains(key)).count();
            short
                .extend((Some(held(&self.stored[chosen.source])) < self.stored.iter().map(held).max()).then_some(wait));
            self.stored[chosen.target].extend(keys);
            waits.push(wait);
        }
        waits.sort_unstable();
        (short, waits)
    }
}

/// In each quarter of a second, a group's masters all stall for up to 200 ms with a chance of a tenth. So does each master alone, and
/// every tenth of them does so every time.
fn jittery(master: u64, now: u64) -> u64 {
    let stall = |who, odds| {
        let (period, draw) = (now / 250, random(who, now / 250));
        if draw.is_multiple_of(odds) { period * 250 + draw / odds % 200 } else { 0 }
    };
    now.max(stall(1000 + master / 10, 10)).max(stall(master, if random(master, 0).is_multiple_of(10) { 1 } else { 10 }))
}

#[test]
fn a_conversation_is_lost_to_a_stall_only_after_about_as_long_as_it_takes_to_compute() {
    // A turn that is played again is held whole.
    for (system, turns) in [(0, [1, 1, 1]), (50, [2, 3, 4]), (1000, [2, 3, 4])] {
        let mut cache = Cache::new(system);
        cache.play(system, 1..=400, 1);
        (cache.awake, cache.probes) = (jittery, 0);
        let (short, waits): (Vec<_>, Vec<_>) = turns.map(|turn| cache.play(system, 1..=400, turn)).into_iter().unzip();
        let mut waits = waits.concat();
        waits.sort_unstable();
        let [median, most, nearly_all] = [600, 1080, 1188].map(|at| waits[at]);
        let (short, probes) = (short.concat(), cache.probes);
        println!("{system}: {} short, {probes} probes, waits of {median}, {most} and {nearly_all} ms", short.len());
        assert!(short.len() <= 6 && short.iter().all(|&wait| wait >= 5 * TURN as u64), "{short:?}");
        assert_eq!(median, 1);
    }
}

#[test]
fn a_later_turn_asks_two_groups_whoever_saved_the_earlier_ones() {
    for system in [0, 50, 1000] {
        let mut cache = Cache::new(system);
        cache.play(system, 1..=200, 1);
        (cache.stage, cache.probes) = (with_groups(GROUPS as u64), 0);
        assert_eq!(cache.play(system, 1..=200, 2).0, []);
        // Its first choice asks every group, and so does one that may move a conversation.
        assert!(cache.probes < 200 * 9 / 4, "{} probes", cache.probes);
    }
}

#[test]
fn a_long_system_prompt_that_the_client_has_not_seen_is_not_taken_for_the_conversation() {
    let mut cache = Cache::new(1000);
    cache.play(1000, 1..=20, 1);
    for talk in 1..=20 {
        // It knows the groups, and that the first block is shared.
        cache.stage = with_groups(GROUPS as u64);
        assert_eq!(cache.choose(&prompt(1, 999, 1)).0.matched, 1);
        assert_eq!(cache.play(1000, talk..=talk, 2).0, []);
    }
}

#[test]
fn a_conversation_is_found_in_any_group() {
    let mut cache = Cache::new(50);
    cache.play(50, 1..=1, 1);
    for talk in 100..200 {
        cache.stored[talk % GROUPS].extend(prompt(50, talk, 5));
        let (chosen, _) = cache.choose(&prompt(50, talk, 6));
        assert_eq!((chosen.source, chosen.matched), (talk % GROUPS, 50 + 5 * TURN));
    }
}

#[test]
fn a_frozen_group_delays_few_new_prompts_and_no_other_groups_conversations() {
    let mut cache = Cache::new(50);
    cache.play(50, 1..=400, 1);
    let (there, elsewhere): (Vec<_>, Vec<_>) =
        (1..=400).partition(|&talk| cache.stored[3].contains(&prompt(50, talk, 1)[50]));
    cache.awake = |master, now| if master / 10 == 3 { now.max(100_000) } else { now };
    let (short, waits) = cache.play(50, elsewhere.into_iter(), 2);
    assert!(short.is_empty() && waits[waits.len() / 2] == 1 && waits[waits.len() - 2] <= 4, "{short:?}, {waits:?}");
    let (_, waits) = cache.play(50, 1000..1200, 1);
    assert!(waits[waits.len() - 3] <= 2, "{waits:?}");

    while cache.now() <= 100_000 {
        cache.pass_a_millisecond();
    }
    assert_eq!(cache.play(50, there.into_iter(), 2).0, []);
}

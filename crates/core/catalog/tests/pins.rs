//! Pins against a model, through snapshots and increments, and from the logs of earlier releases.

use std::collections::BTreeMap;

use kvkeep_catalog::*;
use kvkeep_protocol::{mount::Disk, *};
use proptest::{collection::vec, prelude::*};

const KEYS: u128 = 6;

fn name(key: u128) -> Name {
    Name { tenant: TenantId::of("acme"), key: key.into() }
}

fn apply(catalog: &mut Catalog, command: &Command) -> Vec<Change> {
    let mut changes = Vec::new();
    catalog.apply(catalog.mark().position + 1, command, &mut changes);
    changes
}

fn with_a_disk() -> Catalog {
    let geometry = Geometry { data: Extent { offset: 4096, length: 1 << 30 }, max_extents: 1 << 20 };
    let disk = Disk { address: "node:1".into(), host: "a".into(), geometry, write_budget: None };
    let (mut catalog, namespace) = (Catalog::new(1), 1.into());
    apply(&mut catalog, &Command::Term(TermCommand::Promote { nonce: 7, at_least: Epoch(0) }));
    let mount = DiskCommand::Mount { namespace, instance: 1.into(), replaces: None, disk, owner: None };
    apply(&mut catalog, &Command::Disk(mount));
    apply(&mut catalog, &Command::Disk(DiskCommand::Reported { namespace, mount: MountGeneration(1) }));
    catalog
}

/// The object has its key's number.
fn save(key: u128, serial: u64, pinned: bool) -> Command {
    let extents = [Extent { offset: 4096 * serial, length: 4096 }].into_iter().collect();
    let generation = ExtentGeneration::new(Epoch(1), serial);
    Command::Object(ObjectCommand::Save(Save {
        tenant: name(key).tenant,
        identity: Identity { key: key.into(), object: key.into(), size: 100 },
        run_keys: Vec::new(),
        replaces: Default::default(),
        places: vec![Allocation { namespace: 1.into(), mount: MountGeneration(1), generation, extents }].into(),
        hint: PolicyHint::default(),
        terms: StorageOptions { expires_unix_s: 0, renews_for_s: 0, copies: 1, pinned },
    }))
}

fn remove(key: u128) -> Command {
    Command::Object(ObjectCommand::Remove { name: name(key), object: key.into() })
}

fn snapshot(catalog: &Catalog) -> Vec<u8> {
    let mut bytes = Vec::new();
    catalog.image().write(&mut bytes, |_| u32::MAX).unwrap();
    bytes
}

/// Each pinned key with its end and the key that it follows.
type Model = BTreeMap<u128, (u32, Option<u128>)>;

fn followers(model: &Model, key: u128) -> u32 {
    model.values().filter(|pin| pin.1 == Some(key)).count() as u32
}

#[track_caller]
fn assert_is(catalog: &Catalog, model: &Model) {
    for key in 0..KEYS {
        let pin = catalog.pins().get(name(key)).map(|pin| (pin.end_unix_s, pin.follows));
        assert_eq!(pin, model.get(&key).map(|&(end, follows)| (end, follows.map(Into::into))));
        assert_eq!(catalog.holder(name(key)).is_some_and(Record::is_pinned), pin.is_some());
        assert_eq!(catalog.pins().followers(name(key)), followers(model, key));
    }
    let tails = model.iter().filter(|(key, _)| followers(model, **key) == 0);
    let mut tails = Vec::from_iter(tails.map(|(&key, pin)| (pin.0, key.into())));
    tails.sort_unstable();
    assert_eq!(Vec::from_iter(catalog.pins().tails(name(0).tenant)), tails);
    let records = model.len() as u64;
    let held = Pinned { bytes: 4096 * records, records, extents: records, tables: 0 };
    assert_eq!([catalog.pinned(), catalog.namespace(NamespaceNumber(0)).usage.pinned], [held; 2]);
    assert_eq!(catalog.old_pins().count(), 0);
}

proptest! {
    #[test]
    fn any_commands_keep_the_pins_exact(steps in vec((0..7, 0..KEYS, 0..=KEYS, 0..4u32), 0..80), cut in 0..80usize) {
        let (mut catalog, mut model) = (with_a_disk(), Model::new());
        let (mut base, mut recorder) = (snapshot(&catalog), Recorder::new(&catalog));
        for (at, (kind, key, other, end_unix_s)) in steps.into_iter().enumerate() {
            if at == cut {
                (base, recorder) = (snapshot(&catalog), Recorder::new(&catalog));
            }
            let command = match kind {
                0 | 1 => save(key, at as u64 + 1, false),
                2 => (model.remove(&key), remove(key)).1,
                3 => {
                    model.retain({ let is_followed = followers(&model, key) > 0; move |&it, _| it != key || is_followed });
                    Command::Pin(PinCommand::Unpin(name(key)))
                }
                _ => {
                    let follows = (other < KEYS).then_some(other);
                    let is_ring = std::iter::successors(follows, |it| model.get(it)?.1).any(|it| it == key);
                    if catalog.holder(name(key)).is_some() {
                        let pin = model.entry(key).or_default();
                        *pin = (pin.0.max(end_unix_s), pin.1.or(follows.filter(|_| !is_ring)));
                    }
                    Command::Pin(PinCommand::Pin { name: name(key), object: key.into(), follows: follows.map(Into::into), end_unix_s })
                }
            };
            apply(&mut catalog, &command).iter().for_each(|change| recorder.observe(&catalog, change));
            assert_is(&catalog, &model);
        }
        assert_is(&Catalog::read(&mut &snapshot(&catalog)[..], 2, run_in_turn).unwrap().0, &model);
        let mut increment = Vec::new();
        recorder.finish(&catalog).write(&mut increment, 0, |_| u32::MAX).unwrap();
        let increments = vec![StoredIncrement::read(&mut &increment[..]).unwrap()];
        assert_is(&Catalog::read_with(&mut &base[..], increments, 3, |rank, _| rank, run_in_turn).unwrap().0, &model);
    }
}

#[test]
fn an_earlier_releases_pins_are_noted_until_a_primary_has_taken_them_over() {
    let (mut catalog, tenant) = (with_a_disk(), name(0).tenant);
    (0..5).for_each(|key| _ = apply(&mut catalog, &save(key, key as u64 + 1, key < 2)));
    apply(&mut catalog, &Command::Legacy(LegacyCommand::PinV7 { tenant, keys: vec![2.into(), 5.into()] }));
    for (key, pin) in [(3, true), (4, false)] {
        apply(&mut catalog, &Command::Legacy(LegacyCommand::UsedV7 { tenant, chain: vec![name(key).key], pin }));
    }
    apply(&mut catalog, &remove(1));
    // A master may take a snapshot before any primary has been elected.
    let (loaded, _) = Catalog::read(&mut &snapshot(&catalog)[..], 2, run_in_turn).unwrap();
    for mut catalog in [catalog, loaded] {
        assert_eq!(Vec::from_iter(catalog.old_pins()), [0, 2, 3].map(|key| (name(key), true)));
        apply(&mut catalog, &Command::Pin(PinCommand::ClearOldPins));
        assert_is(&catalog, &Model::new());
    }
}

#[test]
fn a_keep_ends_by_its_own_clock_alone_also_after_a_load() {
    let mut catalog = with_a_disk();
    let (base, mut recorder) = (snapshot(&catalog), Recorder::new(&catalog));
    let keep = |until_s| PinCommand::Keep { name: name(0), object: 0.into(), until_s };
    let commands = [keep(3), keep(1), PinCommand::Unpin(name(0)), PinCommand::KeepSecond].map(Command::Pin);
    for command in [save(0, 1, false)].iter().chain(&commands).chain([&Command::Clock(ClockCommand::Clock(9000))]) {
        apply(&mut catalog, command).iter().for_each(|change| recorder.observe(&catalog, change));
    }
    let mut increment = Vec::new();
    recorder.finish(&catalog).write(&mut increment, 0, |_| u32::MAX).unwrap();
    let increments = vec![StoredIncrement::read(&mut &increment[..]).unwrap()];
    for mut catalog in [
        Catalog::read_with(&mut &base[..], increments, 3, |rank, _| rank, run_in_turn).unwrap().0,
        Catalog::read(&mut &snapshot(&catalog)[..], 2, run_in_turn).unwrap().0,
        catalog,
    ] {
        for bytes in [4096, 0] {
            apply(&mut catalog, &Command::Pin(PinCommand::KeepSecond));
            apply(&mut catalog, &Command::Pin(PinCommand::EndKeep(name(0))));
            assert_eq!([catalog.pins().kept_bytes(name(0).tenant), catalog.pinned().bytes], [bytes; 2]);
        }
    }
}

/// B1302. If each pin walked to the head, this would take ten billion steps.
#[test]
fn a_very_long_chain_that_is_pinned_out_of_order_is_linked_and_closes_no_ring() {
    const LENGTH: u128 = 200_000;
    let mut catalog = with_a_disk();
    for key in (0..LENGTH).map(|key| key ^ 1).chain([0]) {
        let is_again = catalog.holder(name(key)).is_some();
        let follows = if is_again { Some(LENGTH - 1) } else { key.checked_sub(1) }.map(Into::into);
        apply(&mut catalog, &save(key, key as u64 + 1, false));
        apply(
            &mut catalog,
            &Command::Pin(PinCommand::Pin { name: name(key), object: key.into(), follows, end_unix_s: 1 }),
        );
    }
    for catalog in [Catalog::read(&mut &snapshot(&catalog)[..], 2, run_in_turn).unwrap().0, catalog] {
        assert!((0..LENGTH).all(|key| catalog.pins().before(name(key)) == key.checked_sub(1).map(name)));
        assert!((0..LENGTH).all(|key| !catalog.may_follow(name(0), key.into())));
    }
}

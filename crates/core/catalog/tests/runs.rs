//! Runs of several blocks, against a model that knows only which object each key holds.

use std::collections::{BTreeMap, BTreeSet};

use kvkeep_catalog::*;
use kvkeep_protocol::{mount::Disk, *};
use proptest::prelude::*;

const KEYS: u128 = 24;
const DISKS: [u64; 2] = [1, 2];

#[derive(Clone, Debug)]
enum Step {
    /// It may replace the objects of as many of its leading blocks as `replacing` says.
    Save {
        first: u128,
        blocks: u128,
        copies: usize,
        replacing: usize,
    },
    Remove(u128),
    Evict(u128),
    Copy(u128),
    Pin {
        key: u128,
        follows: u128,
    },
    Unpin(u128),
    EndIncrement,
}

fn step() -> impl Strategy<Value = (bool, Step)> {
    let save = (0..KEYS, 1..10u128, 1..=2usize, 0..12usize).prop_map(|(first, blocks, copies, replacing)| Step::Save {
        first,
        blocks,
        copies,
        replacing,
    });
    let step = prop_oneof![
        4 => save,
        3 => (0..KEYS).prop_map(Step::Remove),
        2 => (0..KEYS).prop_map(Step::Evict),
        1 => (0..KEYS).prop_map(Step::Copy),
        3 => (0..KEYS, 0..KEYS).prop_map(|(key, follows)| Step::Pin { key, follows }),
        1 => (0..KEYS).prop_map(Step::Unpin),
        1 => Just(Step::EndIncrement),
    ];
    (prop::bool::weighted(0.2), step)
}

/// Two tenants use the same digests.
fn name(is_other: bool, key: u128) -> Name {
    Name { tenant: TenantId::of(if is_other { "other" } else { "acme" }), key: key.into() }
}

fn all_names() -> impl Iterator<Item = Name> {
    (0..2 * KEYS).map(|at| name(at >= KEYS, at % KEYS))
}

struct World {
    catalog: Catalog,
    recorder: Recorder,
    increments: Vec<StoredIncrement>,
    /// Each key's object, and its position there.
    model: BTreeMap<Name, (ObjectId, usize)>,
    position: u64,
}

impl World {
    fn new() -> Self {
        let catalog = Catalog::new(1);
        let recorder = Recorder::new(&catalog);
        let mut world = Self { catalog, recorder, increments: Vec::new(), model: BTreeMap::new(), position: 0 };
        world.apply(Command::Term(TermCommand::Promote { nonce: 7, at_least: Epoch(0) }));
        for number in DISKS {
            let geometry = Geometry { data: Extent { offset: 4096, length: 1 << 30 }, max_extents: 1 << 20 };
            let disk = Disk { address: "node:1".into(), host: "a".into(), geometry, write_budget: None };
            let (namespace, instance) = (u128::from(number).into(), 1.into());
            world.apply(Command::Disk(DiskCommand::Mount { namespace, instance, replaces: None, disk, owner: None }));
            world.apply(Command::Disk(DiskCommand::Reported { namespace, mount: MountGeneration(number) }));
        }
        world.apply(Command::Witness(WitnessCommand::Seat(Panel { disks: [1.into()].into(), ..Panel::default() })));
        world
    }

    /// Through the log's encoding. Gives the blocks that it ended.
    fn apply(&mut self, command: Command) -> BTreeSet<KeyDigest> {
        let (mut entry, mut changes, mut ended) = (Vec::new(), Vec::new(), BTreeSet::new());
        command.append_to(&mut entry);
        self.position += 1;
        self.catalog.apply(self.position, &Command::decode_entry(&entry).unwrap()[0], &mut changes);
        for change in &changes {
            self.recorder.observe(&self.catalog, change);
            match change {
                Change::Removed(removal) => ended.extend(removal.blocks()),
                Change::BlockEnded { name, .. } => ended.extend([name.key]),
                _ => {}
            }
        }
        ended
    }

    fn place(&self, disk: u64) -> Allocation {
        Allocation {
            namespace: u128::from(disk).into(),
            mount: MountGeneration(disk),
            generation: ExtentGeneration::new(Epoch(1), self.position),
            extents: [Extent { offset: self.position * 4096, length: 4096 }].into(),
        }
    }

    fn save(&self, names: &[Name], copies: usize) -> Save {
        Save {
            tenant: names[0].tenant,
            identity: Identity { key: names[0].key, object: u128::from(1000 + self.position).into(), size: 100 },
            run_keys: names.iter().map(|name| name.key).filter(|_| names.len() > 1).collect(),
            replaces: Few::new(),
            places: DISKS[..copies].iter().map(|&disk| self.place(disk)).collect(),
            hint: PolicyHint::default(),
            terms: StorageOptions { expires_unix_s: 0, renews_for_s: 0, copies: copies as u8, pinned: false },
        }
    }

    fn command(&mut self, is_other: bool, step: &Step) -> Option<Command> {
        let name = |key| name(is_other, key);
        let object = |key| Some(self.model.get(&name(key))?.0);
        Some(match *step {
            Step::Save { first, blocks, copies, replacing } => {
                let keys = first..KEYS.min(first + blocks);
                let names = Vec::from_iter(keys.clone().map(name));
                let replaces = keys.clone().take(replacing).filter_map(object).collect();
                let save = Save { replaces, ..self.save(&names, copies) };
                if keys.filter_map(object).all(|held| save.replaces.contains(&held)) {
                    self.model.extend(names.into_iter().zip((0..).map(|at| (save.identity.object, at))));
                }
                Command::Object(ObjectCommand::Save(save))
            }
            Step::Remove(key) => {
                Command::Object(ObjectCommand::Remove { name: name(key), object: self.model.remove(&name(key))?.0 })
            }
            Step::Evict(key) => {
                let (catalog, slots) = (&self.catalog, Vec::from_iter(self.catalog.copies(name(key))));
                let copy =
                    CopyName { name: catalog.name_of(*slots.first()?), copy: catalog.record(slots[0]).copy_id() };
                self.model.retain(|_, held| held.0 != copy.copy.object || slots.len() > 1);
                let namespace = catalog.namespace(catalog.namespace_of(slots[0])).mounted.id;
                Command::Object(ObjectCommand::Drop { namespace, cause: Cause::Evicted, copies: vec![copy] })
            }
            Step::Copy(key) => {
                let (name, place) = (self.catalog.object_name(name(key)), self.place(1 + self.position % 2));
                Command::Object(ObjectCommand::AddCopy { name, object: object(key)?, place })
            }
            Step::Pin { key, follows } => {
                let follows = Some(follows.into());
                Command::Pin(PinCommand::Pin { name: name(key), object: object(key)?, follows, end_unix_s: 9 })
            }
            Step::Unpin(key) => Command::Pin(PinCommand::Unpin(self.catalog.object_name(name(key)))),
            Step::EndIncrement => {
                let (recorder, mut bytes) =
                    (std::mem::replace(&mut self.recorder, Recorder::new(&self.catalog)), vec![]);
                recorder.finish(&self.catalog).write(&mut bytes, 0, |_| 0).unwrap();
                self.increments.push(StoredIncrement::read(&mut &bytes[..]).unwrap());
                Command::Witness(WitnessCommand::Witnessed(self.position))
            }
        })
    }

    fn take(&mut self, &(is_other, ref step): &(bool, Step)) {
        let before = self.model.clone();
        let awaited =
            Vec::from_iter(all_names().filter(|&it| self.catalog.doubts().unwitnessed.awaited_by(it).is_some()));
        let ended = self.command(is_other, step).map(|command| self.apply(command)).unwrap_or_default();
        let gone = Vec::from_iter(before.keys().filter(|name| self.model.get(name) != before.get(name)));
        assert_eq!(ended, gone.iter().map(|name| name.key).collect());
        assert!(gone.iter().all(|&&name| self.catalog.doubts().unwitnessed.awaited_by(name) == Some(self.position)));
        let new = Vec::from_iter(self.model.keys().filter(|name| self.model.get(name) != before.get(name)));
        let waits = new.iter().any(|name| awaited.contains(name) || gone.contains(name));
        for slot in new.iter().flat_map(|&&name| self.catalog.copies(name)) {
            assert_eq!(self.catalog.trust(slot), if waits { Trust::Doubted } else { Trust::Trusted });
        }
        self.check(&self.catalog);
    }

    fn check(&self, catalog: &Catalog) {
        assert_eq!(catalog.blocks(), self.model.len() as u64);
        let (mut found, mut on_disks) = (BTreeMap::new(), 0);
        for tenant in [false, true].map(|is_other| name(is_other, 0).tenant) {
            catalog.find_stretches(tenant, &Vec::from_iter((0..KEYS).map(KeyDigest::from)), |stretch| {
                on_disks += (stretch.keys.len() * stretch.copies.len()) as u64;
                for (&key, at) in stretch.keys.iter().zip(stretch.first..) {
                    let name = Name { tenant, key };
                    found.extend(stretch.copies.iter().map(|&slot| (name, (catalog.record(slot).object, at))));
                    assert!(catalog.copies(name).eq(stretch.copies.iter().copied()));
                }
                true
            });
            let runs = all_names().filter(|it| it.tenant == tenant).map(|it| catalog.object_name(it));
            let pins = BTreeMap::from_iter(runs.filter_map(|run| Some((run.key, catalog.pins().get(run)?.follows))));
            let followed =
                Vec::from_iter(pins.values().flatten().map(|&key| catalog.object_name(Name { tenant, key }).key));
            let tails = Vec::from_iter(pins.keys().copied().filter(|run| !followed.contains(run)));
            assert_eq!(Vec::from_iter(catalog.pins().tails(tenant).map(|(_, run)| run)), tails);
            assert!(pins.keys().all(|&key| {
                std::iter::successors(Some(Name { tenant, key }), |&it| catalog.pins().before(it))
                    .skip(1)
                    .take(pins.len())
                    .all(|it| it.key != key)
            }));
        }
        assert_eq!(found, self.model);
        assert_eq!(catalog.namespaces().map(|(_, it)| it.usage.blocks - it.usage.dead_blocks).sum::<u64>(), on_disks);
        let held = catalog.find_all(all_names());
        assert!(all_names().enumerate().all(|(at, name)| catalog.copies(name).eq(held.copies(at).iter().copied())));
    }
}

proptest! {
    #[test]
    fn each_block_has_one_value_through_saves_removals_and_evictions_and_after_a_start(
        before in prop::collection::vec(step(), 0..40),
        after in prop::collection::vec(step(), 0..60),
    ) {
        let (mut world, mut snapshot) = (World::new(), Vec::new());
        before.iter().for_each(|step| world.take(step));
        let image = world.catalog.image();
        (world.recorder, world.increments) = (Recorder::new(&world.catalog), Vec::new());
        after.iter().chain([&(false, Step::EndIncrement)]).for_each(|step| world.take(step));
        image.write(&mut snapshot, |_| 0).unwrap();
        let increments = std::mem::take(&mut world.increments);
        world.catalog = Catalog::read_with(&mut &snapshot[..], increments, 2, |rank, _| rank, run_in_turn).unwrap().0;
        world.check(&world.catalog);
        before.iter().for_each(|step| world.take(step));
    }
}

#[test]
fn a_run_is_refused_if_it_repeats_a_key_or_its_name_is_taken() {
    let mut world = World::new();
    let mut blocks_after = |keys: &[u128], run: u128| {
        let mut save = world.save(&Vec::from_iter(keys.iter().map(|&key| name(false, key))), 1);
        save.identity.object = (!run).into();
        assert_eq!(save.name(), name(false, run));
        world.apply(Command::Object(ObjectCommand::Save(save)));
        world.catalog.blocks()
    };
    assert_eq!(blocks_after(&[1, 2], 100), 2);
    for (keys, run) in [([3, 4, 3], 101), ([3, 4, 5], 100), ([3, 4, 5], 2), ([3, 4, 5], 4), ([3, 4, 100], 101)] {
        assert_eq!(blocks_after(&keys, run), 2);
    }
    assert_eq!(blocks_after(&[3, 4, 5], 101), 5);
}

//! The [six rules](Rule) by which one cluster id has one history, as an abstract model that is searched exhaustively.
//!
//! There is one key, up to three masters and up to four disks. A step takes any masters and any disks as those that reach each
//! other, which covers pauses and partitions. They elect, mount, hold the roll call and then do one thing, all at once.
//! Restarts, puts and removes are unbounded. Other faults and commands share a budget.
//!
//! Raft's own races and demotion are the subject of `model.rs`, and a change of seats that of the catalog's model of the
//! witnesses. Clocks, lent disks' marks and two live masters at one address are left out. `--ignored` runs the wider searches.

mod world;

use std::collections::{HashSet, VecDeque};

use self::{
    Fault::*,
    Rule::*,
    world::{Act, Step, World, each},
};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// A worker uses only the cluster whose id is in its settings.
    IdInSettings,
    /// Only `init` makes a cluster.
    OnlyInitFounds,
    /// No command overrules the masters or the witnesses.
    NoOverruling,
    /// Masters that have all restarted change no seat until half of their witnesses know.
    SeatsWait,
    /// In an election, a copied folder counts as a damaged one.
    CopyIsDamaged,
    /// Adding a master is witnessed, as a remove is.
    GrowthWitnessed,
}

/// What may happen in a search, by accident or by command.
#[derive(Clone, Copy)]
enum Fault {
    WipeFolders,
    /// Folders are copied file by file, and the copies are put in their place later.
    CopyFolders,
    /// The same with snapshots of their drives, which pass for the originals.
    SnapshotFolders,
    /// Folders change places with what was set aside, as when a volume is missing and then returns.
    SwapFolders,
    /// A disk's drive is cloned. Either may be used from then on, even on both sides of a partition.
    CloneDisk,
    LoseDisk,
    /// Most witnesses are forgotten, or replaced in place.
    ReplaceWitnesses,
    ReplacedFilesReturn,
    ChangeMasters,
    Init,
    /// An operator drops the hidden value or, without the rule, vouches for it.
    AnswerRollCall,
    NoIdInSettings,
    OldIdInSettings,
}

const COMMANDS: &[Fault] = &[ChangeMasters, Init, AnswerRollCall, ReplaceWitnesses];
const OLD_FOLDERS: &[Fault] = &[WipeFolders, CopyFolders, SnapshotFolders, SwapFolders, LoseDisk];
const OLD_DISKS: &[Fault] = &[WipeFolders, CopyFolders, CloneDisk, ReplacedFilesReturn, LoseDisk];

#[derive(Clone, Copy)]
struct Search {
    without: Option<Rule>,
    /// One bit each.
    faults: u32,
    masters: usize,
    /// How many of them the first cluster has.
    first_masters: usize,
    disks: usize,
    /// Every panel's size, if it is fixed.
    seats: Option<u32>,
    budget: u8,
    harms_one_master: bool,
    /// Also require that after at most one bad disk, a restart serves all with no command.
    must_heal: bool,
}

#[derive(Debug, PartialEq)]
enum Harm {
    OldValue,
    NeedsOperator,
}

impl Search {
    fn new(masters: usize, disks: usize, budget: u8, faults: &[&[Fault]]) -> Self {
        Self {
            without: None,
            faults: faults.concat().into_iter().fold(0, |all, fault| all | 1 << fault as u32),
            masters,
            first_masters: masters,
            disks,
            seats: None,
            budget,
            harms_one_master: false,
            must_heal: false,
        }
    }

    fn with_seats(self, seats: u32) -> Self {
        Self { seats: Some(seats), ..self }
    }

    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn allows(&self, fault: Fault) -> bool {
        self.faults >> fault as u32 & 1 == 1
    }

    /// Breadth first, so it prints a shortest way to the harm.
    fn run(&self) -> Option<Harm> {
        let start = World::new(self);
        let (mut seen, mut queue) = (HashSet::from([start.fingerprint(self)]), VecDeque::from([(start, 0)]));
        let mut parents: Vec<(u32, Step)> = vec![(0, (Act::Init, (1 << self.first_masters) - 1, 0))];
        while let Some((world, mut at)) = queue.pop_front() {
            let (mut old_value, mut tried) = (None, HashSet::from([world.digest()]));
            world.steps(self, &mut |step, next| {
                let next = next.tidy();
                if step.0 == Act::GetOldValue {
                    old_value = Some(step);
                } else if tried.insert(next.digest()) && seen.insert(next.fingerprint(self)) {
                    queue.push_back((next, parents.len() as u32));
                    parents.push((at, step));
                }
            });
            if old_value.is_some() || self.must_heal && !world.heals(self) {
                let mut trace = Vec::from_iter(old_value);
                while at != 0 {
                    trace.push(parents[at as usize].1);
                    at = parents[at as usize].0;
                }
                for (act, masters, disks) in trace.into_iter().rev() {
                    println!(
                        "{act:?}, masters {:?}, disks {:?}",
                        Vec::from_iter(each(masters)),
                        Vec::from_iter(each(disks))
                    );
                }
                return Some(if old_value.is_some() { Harm::OldValue } else { Harm::NeedsOperator });
            }
        }
        println!("{} states", seen.len());
        None
    }

    #[track_caller]
    fn holds(self) {
        assert_eq!(self.run(), None);
    }

    #[track_caller]
    fn needs(self, rule: Rule) {
        self.holds();
        assert_eq!(Self { without: Some(rule), ..self }.run(), Some(Harm::OldValue));
    }
}

/// B2009 and B1012.
#[test]
fn a_second_init_needs_the_id_in_the_workers_settings() {
    Search::new(1, 2, 2, &[&[Init, SwapFolders]]).with_seats(1).needs(IdInSettings);
}

/// B1758.
#[test]
fn a_boot_without_volumes_needs_only_init_to_make_a_cluster() {
    Search::new(3, 2, 2, &[&[NoIdInSettings, SwapFolders]]).with_seats(1).needs(OnlyInitFounds);
}

#[test]
fn an_old_drive_needs_no_operator_to_overrule_the_witnesses() {
    Search::new(1, 1, 3, &[&[SnapshotFolders, AnswerRollCall]]).needs(NoOverruling);
}

/// B163 and B2010.
#[test]
fn an_old_drive_beside_an_empty_witness_needs_the_seats_to_wait() {
    Search::new(1, 2, 3, &[&[SnapshotFolders, SwapFolders, ReplaceWitnesses]]).with_seats(1).needs(SeatsWait);
}

/// B490.
#[test]
fn a_copy_beside_a_replaced_witness_needs_to_count_as_damaged() {
    Search::new(1, 2, 3, &[&[CopyFolders, ReplaceWitnesses, ReplacedFilesReturn]]).with_seats(1).needs(CopyIsDamaged);
}

#[test]
fn a_sole_master_that_is_replaced_needs_its_successor_to_be_witnessed() {
    Search { first_masters: 1, ..Search::new(3, 1, 4, &[&[SnapshotFolders, ChangeMasters]]) }.needs(GrowthWitnessed);
}

#[test]
fn one_master_gives_no_old_value_after_old_folders_or_old_disks_and_any_commands() {
    [OLD_FOLDERS, OLD_DISKS].into_iter().for_each(|faults| Search::new(1, 3, 3, &[faults, COMMANDS]).holds());
}

/// B2008, B2012 and K49.
#[test]
fn nor_do_three_after_one_old_folder_beside_old_disks() {
    let search = Search::new(3, 2, 3, &[OLD_FOLDERS, OLD_DISKS, &[AnswerRollCall, ReplaceWitnesses]]).with_seats(1);
    Search { harms_one_master: true, ..search }.holds();
}

#[test]
fn with_three_masters_and_three_witnesses_one_bad_disk_costs_no_record_and_needs_no_operator() {
    let healing =
        |disks, faults| Search { must_heal: true, ..Search::new(3, disks, 2, faults).with_seats(disks as u32) };
    healing(3, &[OLD_FOLDERS, &[CloneDisk]]).holds();
    healing(3, &[&[WipeFolders, LoseDisk, Init]]).holds();
    assert_eq!(healing(2, &[&[LoseDisk]]).run(), Some(Harm::NeedsOperator));
}

/// `docs/limits.md` states them.
#[test]
fn the_two_limits_are_found() {
    for search in [
        Search::new(1, 1, 3, &[&[SnapshotFolders, CloneDisk]]),
        Search::new(1, 2, 3, &[&[SnapshotFolders, ReplaceWitnesses, ReplacedFilesReturn]]),
        Search::new(3, 2, 1, &[&[Init, OldIdInSettings]]),
    ] {
        assert_eq!(search.with_seats(1).run(), Some(Harm::OldValue));
    }
}

#[test]
#[ignore = "it takes minutes"]
fn wider_searches_with_one_master() {
    [OLD_FOLDERS, OLD_DISKS].into_iter().for_each(|faults| Search::new(1, 3, 4, &[faults, COMMANDS]).holds());
    Search { first_masters: 1, ..Search::new(3, 2, 4, &[&[SnapshotFolders, ChangeMasters]]) }.holds();
}

#[test]
#[ignore = "it takes minutes"]
fn three_masters_with_old_folders_and_any_commands() {
    Search::new(3, 2, 2, &[OLD_FOLDERS, COMMANDS]).with_seats(1).holds();
}

#[test]
#[ignore = "it takes minutes"]
fn three_masters_with_old_disks_and_any_commands() {
    Search::new(3, 2, 2, &[OLD_DISKS, COMMANDS]).with_seats(1).holds();
}

//! Which cluster a process uses, and how its settings are read. Addresses are single letters.

use kvkeep_protocol::{
    Address, BadList, ClusterId, Epoch, GroupList, MasterList,
    binding::{Binding, Disks, Word},
    control::Announce,
};

const OURS: ClusterId = ClusterId(*b"our name_one_id_");
/// Another cluster of our name.
const NAMESAKE: ClusterId = ClusterId(*b"our name_two_id_");
const THEIRS: ClusterId = ClusterId(*b"somebody else's.");

fn successor(of: ClusterId) -> ClusterId {
    of.successor([1, 2, 3, 4])
}

fn addresses(letters: &str) -> Vec<Address> {
    letters.chars().map(|letter| letter.to_string().as_str().into()).collect()
}

struct Process {
    binding: Binding,
    disks: Disks,
}

impl Process {
    fn without_id(seeds: &str) -> Self {
        Self { binding: Binding::new(None, &addresses(seeds)), disks: Disks::new() }
    }

    fn of(id: ClusterId, seeds: &str) -> Self {
        let mut process = Self::without_id(seeds);
        process.is_told(id, seeds);
        process
    }

    fn is_told(&mut self, id: ClusterId, seeds: &str) -> &mut Self {
        self.binding.told(id, &addresses(seeds), false).unwrap();
        self.binding.review(&self.disks);
        self
    }

    /// Each of these masters says that it leads.
    fn meets(&mut self, masters: &str, cluster: impl Into<Option<ClusterId>>, members: &str) -> &mut Self {
        let cluster = cluster.into();
        for sender in addresses(masters) {
            let announce = Announce {
                cluster,
                leads: cluster.map(|_| Epoch(1)),
                sender,
                masters: addresses(members),
                voters: addresses(members),
                left_behind: Vec::new(),
                ticket: None,
                abstains: false,
                purged: None,
                history: None,
            };
            self.binding.announced(&announce.sender, &announce);
            self.binding.review(&self.disks);
            self.binding.learn(&announce.sender, &announce);
        }
        self
    }

    fn hears(&mut self, masters: &str, word: Word) -> &mut Self {
        for master in addresses(masters) {
            self.binding.heard(&master, word);
            self.binding.review(&self.disks);
        }
        self
    }

    #[track_caller]
    fn is_in(&mut self, cluster: impl Into<Option<ClusterId>>) -> &mut Self {
        assert_eq!(self.binding.cluster(), cluster.into());
        self
    }

    #[track_caller]
    fn dials(&mut self, masters: &str) -> &mut Self {
        assert_eq!(Vec::from_iter(self.binding.to_dial().into_iter().cloned()), addresses(masters));
        self
    }

    #[track_caller]
    fn complains(&mut self, of: &str, is_conflict: bool) -> &mut Self {
        let dispute = self.binding.dispute().unwrap();
        assert!(dispute.text.contains(of) && dispute.is_conflict == is_conflict, "{dispute:?}");
        self
    }
}

/// B165.
#[test]
fn one_master_with_the_id_is_enough_whatever_the_other_addresses_lead_to() {
    for other in [THEIRS, NAMESAKE, successor(OURS)] {
        let mut worker = Process::of(OURS, "abc");
        worker.meets("ab", other, "abx").is_in(OURS).dials("abc").meets("c", OURS, "cde").is_in(OURS).dials("abcde");
        assert_eq!(worker.binding.dispute(), None);
    }
}

/// B1012 and B2009.
#[test]
fn no_other_cluster_is_used_even_at_every_address() {
    for (own, other) in [(OURS, NAMESAKE), (OURS, successor(OURS)), (successor(OURS), OURS)] {
        let mut worker = Process::of(own, "abc");
        worker.meets("ab", other, "abx").hears("c", Word::Nothing).complains(&other.to_string(), false);
        worker.meets("c", other, "abx").is_in(own).dials("abc").complains(&own.to_string(), true);
    }
}

#[test]
fn a_process_moves_to_a_successor_that_its_settings_name_and_never_back() {
    let (second, mut worker) = (successor(OURS), Process::of(OURS, "a"));
    worker.meets("a", OURS, "abc").dials("abc").is_told(second, "x").is_in(second).dials("x");
    assert!(worker.binding.told(OURS, &addresses("a"), false).is_err());
    worker.is_in(second).dials("x").meets("x", second, "xy");
    let fourth = successor(successor(second));
    worker.is_told(fourth, "x").is_in(fourth).dials("x");
}

#[test]
fn while_the_settings_name_an_unrelated_cluster_none_is_used() {
    let mut worker = Process::of(OURS, "a");
    worker.meets("a", OURS, "ab").is_told(NAMESAKE, "a").is_in(None).dials("").complains("restart", true);
    assert_eq!(worker.binding.named_cluster(), None);
    worker.is_told(OURS, "a").is_in(OURS).dials("ab");
}

#[test]
fn an_id_that_no_master_has_had_can_be_put_right() {
    Process::of(NAMESAKE, "a").meets("a", OURS, "a").is_told(OURS, "a").is_in(OURS);
}

#[test]
fn a_pending_successor_ends_the_use_of_the_old_cluster() {
    let mut worker = Process::of(OURS, "a");
    worker.meets("a", OURS, "a").binding.told(successor(OURS), &addresses("a"), true).unwrap();
    worker.is_in(None).dials("").complains("pending", false).is_told(successor(OURS), "a").is_in(successor(OURS));
}

#[test]
fn new_addresses_take_the_place_of_the_old_but_not_of_the_members() {
    Process::of(OURS, "az").meets("a", OURS, "ab").dials("abz").is_told(OURS, "c").dials("abc");
}

#[test]
fn with_no_id_the_only_cluster_that_answers_is_kept_for_good() {
    let mut worker = Process::without_id("abc");
    worker.meets("a", OURS, "abd").hears("b", Word::Nothing).is_in(None);
    assert!(worker.binding.awaits_only_rivals());
    worker.hears("c", Word::Late).is_in(OURS).meets("a", OURS, "abd").dials("abcd");
    worker.meets("abcd", successor(OURS), "abx").is_in(OURS).dials("abcd").complains("keeps to", true);
    assert_eq!(worker.binding.named_cluster(), None);
}

#[test]
fn with_no_id_two_clusters_are_both_refused_and_a_name_tells_them_apart() {
    Process::without_id("abc").meets("ab", OURS, "ab").meets("c", THEIRS, "c").is_in(None).complains("no id", true);
    let binding = Binding::new(Some(OURS.name()), &addresses("abc"));
    Process { binding, disks: Disks::new() }.meets("ab", THEIRS, "ab").meets("c", OURS, "c").is_in(OURS);
}

#[test]
fn a_node_with_no_id_keeps_to_its_disks_cluster() {
    for other in [THEIRS, NAMESAKE, successor(OURS)] {
        let mut node = Process { disks: [OURS].into(), ..Process::without_id("abc") };
        node.meets("abc", other, "abc").is_in(None).complains("keeps to", true).meets("c", OURS, "c").is_in(OURS);
    }
}

#[test]
fn an_empty_master_leads_to_the_others_only_until_the_cluster_is_found() {
    Process::of(OURS, "a").meets("a", None, "ab").dials("ab").meets("b", OURS, "b").meets("a", None, "ax").dials("ab");
}

#[test]
fn a_master_on_a_copy_of_another_folder_leads_nowhere() {
    Process::of(OURS, "a").meets("a", OURS, "xyz").dials("a");
}

#[test]
fn succession_runs_one_way_through_every_step_and_joins_no_strangers() {
    let line = Vec::from_iter(std::iter::successors(Some(OURS), |&it| Some(successor(it))).take(300));
    for (at, &earlier) in line.iter().enumerate() {
        for &later in line.iter().skip(at + 1).take(127) {
            assert!(later.succeeds(earlier) && !earlier.succeeds(later) && later.name() == OURS.name());
        }
        assert!(!earlier.succeeds(earlier) && !earlier.succeeds(NAMESAKE) && !NAMESAKE.succeeds(earlier));
    }
    let sibling = OURS.successor([9; 4]);
    assert!(sibling != line[1] && !sibling.succeeds(line[1]) && !line[1].succeeds(sibling));
}

#[test]
fn a_successor_that_an_earlier_release_made_is_known() {
    let digest = blake3::Hasher::new().update(&OURS.0).update(b"rand").finalize();
    let made = ClusterId(*[b"our namerand", &digest.as_bytes()[..]].concat().first_chunk().unwrap());
    assert!(made.succeeds(OURS) && !OURS.succeeds(made) && !made.succeeds(NAMESAKE));
}

#[test]
fn a_list_gives_an_id_a_name_or_a_file() {
    let parse = |text: &str| text.parse::<MasterList>();
    let line = MasterList::of(OURS, vec!["a:1".into(), "b:1".into()]);
    for text in ["ID@a:1,b:1", " a:1 , ID@b:1;", "ID@a:1,\n  ID@b:1\n"] {
        assert_eq!(parse(&text.replace("ID", &OURS.to_string())).unwrap(), line, "{text}");
    }
    let named = parse("prod@a:1").unwrap();
    assert_eq!((named.id, named.name), (None, "prod".parse().ok()));
    assert_eq!(parse("/etc/a,b;c@d").unwrap().file, Some("/etc/a,b;c@d".into()));
    for list in [MasterList { is_pending: true, ..line.clone() }, named, parse("/etc/kvkeep/cluster").unwrap()] {
        assert_eq!(parse(&list.to_string()).unwrap(), list);
    }
    assert!(matches!(parse(&format!("{OURS}@a:1,{NAMESAKE}@b:1")), Err(BadList::TwoNames)));
    assert!(matches!(parse(&format!("{OURS}@a:1;{THEIRS}@b:1")), Err(BadList::Groups(2))));
    assert!(matches!(parse("etc/cluster"), Err(BadList::RelativePath(_))));
    assert!(matches!(parse(" "), Err(BadList::Empty)));
    assert!(matches!(MasterList::join(&[parse("/a").unwrap(), line]), Err(BadList::FileAndMore)));
}

#[test]
fn a_file_reads_the_same_however_it_was_saved_and_every_line_needs_an_id() {
    let read = |text: &str| GroupList::from_file(&text.replace("ID", &OURS.to_string()));
    for text in ["ID@a:1,b:1", "\u{feff}ID@a:1,b:1\r\n", "\r\n# Ours; keep it.\r\n  ID@a:1, b:1 \r\n\r\n"] {
        assert_eq!(read(text).unwrap(), Some(MasterList::of(OURS, vec!["a:1".into(), "b:1".into()]).into()), "{text}");
    }
    assert_eq!(read("\n# Nothing yet.\n").unwrap(), None);
    for text in ["a:1", "prod@a:1", "ID", "ID@", "ID@a:1,", "pending", "/etc/cluster", "\0\0\0"] {
        assert!(matches!(read(text), Err(BadList::Line(1))), "{text}");
    }
    assert!(matches!(read("ID@a:1\nID@b:1\n"), Err(BadList::SameGroup(0, 1))));
}

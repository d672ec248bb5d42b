//! Which cluster a process settles on. Addresses are single letters.

use std::collections::BTreeSet;

use kvkeep_protocol::{
    Address, ClusterId, Epoch, MasterList,
    binding::{Binding, Word},
    control::Announce,
};

const OURS: u128 = 7 << 64 | 1;
const THEIRS: u128 = 8 << 64 | 2;
/// Another cluster of our name.
const NAMESAKE: u128 = 7 << 64 | 3;

struct Process {
    binding: Binding,
    disks: BTreeSet<ClusterId>,
}

fn addresses(letters: &str) -> Vec<Address> {
    letters.chars().map(|letter| letter.to_string().as_str().into()).collect()
}

impl Process {
    fn given(seeds: &str) -> Self {
        Self { binding: Binding::new(None, &addresses(seeds)), disks: BTreeSet::new() }
    }

    fn named(seeds: &str) -> Self {
        Self { binding: Binding::new(Some(ClusterId::from(OURS).name()), &addresses(seeds)), ..Self::given(seeds) }
    }

    fn with_disk(seeds: &str) -> Self {
        Self { disks: [OURS.into()].into(), ..Self::given(seeds) }
    }

    /// Each of these masters says that it leads. The other cluster has the higher epoch.
    fn meets(&mut self, masters: &str, cluster: impl Into<Option<u128>>, members: &str) -> &mut Self {
        let cluster = cluster.into();
        for sender in addresses(masters) {
            let announce = Announce {
                cluster: cluster.map(ClusterId::from),
                leads: cluster.map(|cluster| Epoch(cluster as u32)),
                sender,
                masters: addresses(members),
                ticket: None,
                abstains: false,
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
    fn is_in(&mut self, cluster: impl Into<Option<u128>>) -> &mut Self {
        assert_eq!(self.binding.cluster(), cluster.into().map(ClusterId::from));
        self
    }

    #[track_caller]
    fn dials(&mut self, masters: &str) -> &mut Self {
        assert_eq!(Vec::from_iter(self.binding.to_dial().into_iter().cloned()), addresses(masters));
        self
    }
}

#[test]
fn most_of_the_addresses_decide_and_not_the_first_or_the_highest_epoch() {
    let mut client = Process::given("abc");
    client.meets("c", THEIRS, "cxy").is_in(None).meets("a", OURS, "abd").is_in(None).dials("abc");
    client.meets("b", OURS, "abd").is_in(OURS).meets("c", THEIRS, "cxy").is_in(OURS).dials("abcd");
    Process::given("abc").meets("ab", OURS, "abc").is_in(OURS);
    Process::given("a").meets("a", OURS, "abc").is_in(OURS).dials("abc");
}

#[test]
fn without_a_majority_every_address_is_heard_and_any_conflict_is_named() {
    Process::given("abc")
        .meets("a", OURS, "abc")
        .hears("b", Word::Nothing)
        .is_in(None)
        .hears("c", Word::Nothing)
        .is_in(OURS);

    let mut client = Process::given("abc");
    client.meets("a", OURS, "abc").meets("c", THEIRS, "cxy");
    assert_eq!(client.binding.dispute(), None);
    let dispute = client.hears("b", Word::Nothing).is_in(None).binding.dispute().unwrap().text;
    assert!(dispute.contains("a is of cluster") && dispute.contains("c is of cluster"), "{dispute}");
    assert_eq!(client.meets("b", OURS, "abc").is_in(OURS).binding.dispute(), None);
}

#[test]
fn a_frozen_master_is_not_waited_for_if_the_one_that_answers_knows_it() {
    Process::given("ab").meets("a", OURS, "abc").hears("b", Word::Late).is_in(OURS);
    Process::given("abc").meets("c", THEIRS, "cxy").hears("ab", Word::Late).is_in(None);
}

#[test]
fn a_cluster_that_knows_few_of_the_addresses_is_not_joined_for_being_the_only_one_to_answer() {
    let mut client = Process::given("abc");
    client.hears("ab", Word::Nothing).meets("c", THEIRS, "cxy").is_in(None);
    let dispute = client.binding.dispute().unwrap();
    assert!(dispute.text.contains("c is of cluster") && dispute.text.contains("b is silent") && !dispute.is_conflict);
    client.meets("a", OURS, "abd").is_in(None).meets("b", OURS, "abd").is_in(OURS);

    // What a master has listed goes with it.
    let mut client = Process::given("abc");
    client.meets("c", OURS, "abc").meets("c", THEIRS, "cxy").hears("ab", Word::Nothing).is_in(None);
}

#[test]
fn half_of_the_addresses_are_too_few() {
    Process::given("ax").hears("a", Word::Nothing).meets("x", THEIRS, "xyz").is_in(None);
    Process::given("abxy").hears("ab", Word::Nothing).meets("xy", THEIRS, "xyz").is_in(None);
    Process::given("abcx").hears("cx", Word::Nothing).meets("ab", OURS, "abc").is_in(OURS);
}

#[test]
fn one_removed_master_stops_no_start() {
    Process::given("abc").hears("ab", Word::Nothing).meets("c", OURS, "bcd").is_in(OURS);
}

#[test]
fn masters_that_wait_to_be_added_vouch_for_no_cluster() {
    Process::given("abc").meets("a", THEIRS, "a").meets("bc", None, "abc").is_in(None);
    Process::named("abc").meets("a", THEIRS, "a").meets("bc", None, "abc").is_in(None);
    Process::named("abc").meets("a", OURS, "a").meets("bc", None, "abc").is_in(OURS);
}

#[test]
fn an_operator_who_adds_a_master_expects_empty_ones() {
    let adding = |seeds| Process { binding: Process::given(seeds).binding.for_growth(), ..Process::given(seeds) };
    adding("abcde").meets("a", OURS, "a").meets("bcd", None, "abcde").hears("e", Word::Nothing).is_in(OURS);
    adding("abc").meets("c", THEIRS, "c").hears("ab", Word::Nothing).is_in(None);
}

#[test]
fn any_master_of_the_name_will_do() {
    Process::named("abc").hears("ab", Word::Nothing).meets("c", OURS, "c").is_in(OURS);
    Process::named("abc").hears("ab", Word::Late).meets("c", OURS, "xyz").is_in(OURS);
    Process::named("abc").meets("ab", THEIRS, "ab").is_in(None).meets("c", OURS, "cd").is_in(OURS).dials("abcd");
    let other = Word::OtherName(ClusterId::from(THEIRS).name());
    Process::named("abc").hears("ab", other).meets("c", OURS, "c").is_in(OURS);
}

#[test]
fn no_master_of_another_name_will_do() {
    let mut client = Process::named("a");
    let dispute = client.meets("a", THEIRS, "axy").is_in(None).dials("a").binding.dispute().unwrap();
    assert!(dispute.text.contains("a is of cluster") && dispute.text.contains("named 0000000000000007"));
    assert!(!dispute.is_conflict);
    client.meets("a", OURS, "a").is_in(OURS).meets("a", THEIRS, "a").is_in(OURS).dials("a");
    Process { disks: [OURS.into()].into(), ..Process::named("abc") }.meets("abc", THEIRS, "abc").is_in(None);
}

#[test]
fn two_clusters_of_one_name_are_both_refused() {
    for start in [Process::named, Process::given] {
        start("abc").meets("c", NAMESAKE, "abc").is_in(None).meets("ab", OURS, "abc").is_in(None);
        let mut client = start("abc");
        client.meets("ab", OURS, "abc").is_in(OURS).meets("c", NAMESAKE, "abc").is_in(None);
        assert!(client.binding.dispute().unwrap().is_conflict);
        client.hears("c", Word::Nothing).is_in(OURS).meets("c", NAMESAKE, "abc").is_in(None);
        client.hears("ab", Word::Nothing).is_in(NAMESAKE);
    }
}

#[test]
fn a_namesake_is_followed_only_at_a_members_address() {
    let mut client = Process::named("abx");
    client.meets("ab", OURS, "ab").hears("ab", Word::Nothing).meets("x", NAMESAKE, "x").is_in(None);
    client.meets("a", NAMESAKE, "ax").is_in(NAMESAKE);
}

#[test]
fn a_disk_keeps_to_its_own_cluster_beside_a_namesake() {
    let node = || Process { disks: [OURS.into()].into(), ..Process::named("abc") };
    node().meets("ab", NAMESAKE, "abc").is_in(None).meets("c", OURS, "abc").is_in(OURS);
    node().hears("ab", Word::Nothing).meets("c", NAMESAKE, "c").is_in(None);
    node().hears("ab", Word::Nothing).meets("c", NAMESAKE, "abc").is_in(NAMESAKE);
}

#[test]
fn a_list_may_carry_one_name() {
    let parse = |text: &str| text.parse::<MasterList>().map_err(|error| error.to_string());
    let list = parse("prod@a:1, b:2").unwrap();
    // Clusters' ids hold this digest, so it must never change.
    assert_eq!(list.to_string(), "af7f83c3b4df6b29@a:1,b:2");
    for same in [&list.to_string(), "a:1,prod@b:2", "prod@a:1,prod@b:2"] {
        assert_eq!(parse(same).unwrap(), list);
    }
    let id = ClusterId::new(list.name, [9; 16]);
    assert_eq!(parse(&format!("{id}@a:1,b:2")).unwrap(), list);
    assert_eq!(parse("a:1").unwrap().name, None);
    for (bad, named) in
        [("x@a:1,y@b:2", "two"), ("@a:1", "name"), ("a b@a:1", "name"), ("x@", "address"), ("x@y@a:1", "address")]
    {
        assert!(parse(bad).unwrap_err().contains(named), "{bad}");
    }
}

#[test]
fn empty_masters_do_not_vouch_for_a_cluster_that_does_not_know_them() {
    let beside_theirs = || {
        let mut client = Process::given("abc");
        client.meets("c", THEIRS, "c");
        client
    };
    beside_theirs().meets("ab", None, "abc").is_in(None);
    beside_theirs().hears("a", Word::Nothing).meets("b", None, "abc").is_in(None);
    Process::given("abc").meets("ab", None, "abc").meets("c", OURS, "abc").is_in(OURS);
}

#[test]
fn a_choice_made_while_most_addresses_were_down_is_not_acted_on_against_them() {
    let mut client = Process::given("abc");
    client.hears("ab", Word::Nothing).meets("c", THEIRS, "abc").is_in(THEIRS);
    client.meets("ab", OURS, "abc").is_in(None).hears("c", Word::Nothing).is_in(OURS);
}

#[test]
fn a_master_on_a_copy_of_another_clusters_folder_leads_nowhere() {
    let mut client = Process::given("a");
    client.meets("a", THEIRS, "xyz").dials("a").meets("a", OURS, "abc").is_in(OURS).dials("abc");
}

#[test]
fn a_cluster_that_has_moved_is_kept_whoever_takes_its_old_addresses() {
    let mut client = Process::given("abc");
    client.meets("abc", OURS, "abc").meets("c", OURS, "def").meets("def", OURS, "def");
    client.meets("abc", THEIRS, "abc").is_in(OURS).hears("def", Word::Nothing).is_in(OURS).dials("abcdef");
}

#[test]
fn a_cluster_made_anew_is_followed_once_no_old_member_answers_and_only_under_the_same_name() {
    let mut client = Process::given("a");
    client.meets("a", OURS, "abc").meets("bc", OURS, "abc").meets("ab", NAMESAKE, "abd").is_in(None);
    client.hears("c", Word::Awaited).is_in(None).hears("c", Word::Nothing).is_in(NAMESAKE);
    client.meets("a", NAMESAKE, "abd").dials("abd");

    Process::given("a").meets("a", OURS, "a").meets("a", THEIRS, "axy").is_in(OURS).dials("a");
    Process::given("abc").meets("abc", OURS, "abc").meets("abc", THEIRS, "abc").is_in(OURS);
    Process::given("abc").meets("abc", OURS, "abc").hears("ab", Word::Nothing).meets("c", THEIRS, "c").is_in(OURS);
}

#[test]
fn a_disk_finds_its_own_cluster_at_any_one_address_and_only_a_majority_speaks_against_it() {
    Process::with_disk("abc").meets("ab", THEIRS, "abx").is_in(None).meets("c", OURS, "cde").is_in(OURS);
    Process::with_disk("abc").hears("ab", Word::Nothing).meets("c", THEIRS, "c").is_in(None);
    let mut node = Process::with_disk("abc");
    node.meets("ab", THEIRS, "abc").hears("c", Word::Nothing).is_in(THEIRS).meets("c", OURS, "abc").is_in(OURS);
}

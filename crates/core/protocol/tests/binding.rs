//! Which cluster a process settles on. Addresses are single letters.

use kvkeep_protocol::{
    Address, ClusterId, Epoch, MasterList,
    binding::{Binding, Disks, Word},
    control::{Announce, History},
    mount::Recovery,
};

const OURS: u128 = 7 << 64 | 1;
const THEIRS: u128 = 8 << 64 | 2;
/// Another cluster of our name.
const NAMESAKE: u128 = 7 << 64 | 3;

/// A cluster that `recover` has made in this one's place.
fn recovered(from: u128) -> u128 {
    u128::from_be_bytes(ClusterId::from(from).successor([1, 2, 3, 4]).0)
}

struct Process {
    binding: Binding,
    disks: Disks,
    /// What the masters that it meets say a recovery has left behind.
    left_behind: Vec<Address>,
    /// What they say of their history. Those of 0.4.0 say nothing.
    history: Option<History>,
    serves: bool,
}

fn addresses(letters: &str) -> Vec<Address> {
    letters.chars().map(|letter| letter.to_string().as_str().into()).collect()
}

impl Process {
    fn given(seeds: &str) -> Self {
        Self {
            binding: Binding::new(None, &addresses(seeds)),
            disks: Disks::new(),
            left_behind: Vec::new(),
            history: None,
            serves: true,
        }
    }

    fn named(seeds: &str) -> Self {
        Self { binding: Binding::new(Some(ClusterId::from(OURS).name()), &addresses(seeds)), ..Self::given(seeds) }
    }

    fn with_disk(seeds: &str) -> Self {
        Self { disks: [(OURS.into(), Recovery::default())].into(), ..Self::given(seeds) }
    }

    /// Each of these masters says that it leads. The other cluster has the higher epoch.
    fn meets(&mut self, masters: &str, cluster: impl Into<Option<u128>>, members: &str) -> &mut Self {
        self.is_told(masters, cluster.into(), members, members)
    }

    fn meets_joiners(&mut self, masters: &str, listed: &str) -> &mut Self {
        self.is_told(masters, None, listed, "")
    }

    fn is_told(&mut self, masters: &str, cluster: Option<u128>, members: &str, voters: &str) -> &mut Self {
        for sender in addresses(masters) {
            let announce = Announce {
                cluster: cluster.map(ClusterId::from),
                leads: cluster.filter(|_| self.serves).map(|cluster| Epoch(cluster as u32)),
                sender,
                masters: addresses(members),
                voters: addresses(voters),
                left_behind: self.left_behind.clone(),
                ticket: None,
                abstains: !self.serves,
                purged: None,
                history: self.history.clone(),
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

    /// A capital letter is another name for the small one.
    fn resolves(&mut self) -> &mut Self {
        for host in Vec::from_iter(self.binding.to_resolve().into_iter().cloned()) {
            let port = host.as_str().as_bytes()[0].to_ascii_lowercase();
            self.binding.resolved(host, vec![([127, 0, 0, 1], port.into()).into()]);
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
    Process::given("abc").meets("ab", OURS, "abc").is_in(None).hears("c", Word::Late).is_in(OURS);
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
    assert_eq!(client.binding.dispute(), None, "they may be other names for its members");
    let dispute = client.resolves().is_in(None).binding.dispute().unwrap();
    assert!(dispute.text.contains("c is of cluster") && dispute.text.contains("b is silent") && !dispute.is_conflict);
    client.meets("a", OURS, "abd").is_in(None).meets("b", OURS, "abd").is_in(OURS);

    // What a master has listed goes with it.
    let mut client = Process::given("abc");
    client.meets("c", OURS, "abc").meets("c", THEIRS, "cxy").hears("ab", Word::Nothing).resolves().is_in(None);
}

#[test]
fn half_of_the_addresses_are_too_few() {
    Process::given("ax").hears("a", Word::Nothing).meets("x", THEIRS, "xyz").resolves().is_in(None);
    Process::given("abxy").hears("ab", Word::Nothing).meets("xy", THEIRS, "xyz").resolves().is_in(None);
    Process::given("abcx").hears("cx", Word::Nothing).meets("ab", OURS, "abc").is_in(OURS);
}

#[test]
fn one_removed_master_or_other_names_for_the_members_stop_no_start() {
    for start in [Process::named, Process::given] {
        start("abc").hears("ab", Word::Nothing).meets("c", OURS, "bcd").is_in(OURS);
        start("ABc").hears("AB", Word::Nothing).meets("c", OURS, "abc").resolves().is_in(OURS);
        start("aB").meets("a", OURS, "abc").hears("B", Word::Late).is_in(None).resolves().is_in(OURS);
        start("aX").meets("a", NAMESAKE, "abc").hears("X", Word::Late).resolves().is_in(None);
    }
}

#[test]
fn masters_that_wait_to_be_added_vouch_only_for_a_cluster_of_the_name() {
    Process::given("abc").meets("a", THEIRS, "a").meets_joiners("bc", "abc").resolves().is_in(None);
    Process::named("abc").meets("a", THEIRS, "a").meets_joiners("bc", "abc").resolves().is_in(None);
    Process::named("abc").meets("a", OURS, "a").meets_joiners("bc", "abc").is_in(OURS);
}

#[test]
fn masters_that_a_recovery_left_behind_vouch_only_for_a_cluster_of_the_name() {
    let told_of = |left_behind, process| Process { left_behind: addresses(left_behind), ..process };
    told_of("ab", Process::named("abc")).hears("ab", Word::Nothing).meets("c", OURS, "c").is_in(OURS);
    told_of("xy", Process::named("abc")).hears("ab", Word::Nothing).meets("c", NAMESAKE, "c").resolves().is_in(None);
    told_of("ab", Process::named("abc")).hears("ab", Word::Nothing).meets("c", THEIRS, "c").resolves().is_in(None);
    told_of("ab", Process::given("abc")).hears("ab", Word::Nothing).meets("c", THEIRS, "c").resolves().is_in(None);
}

#[test]
fn an_operator_who_adds_a_master_expects_empty_ones() {
    let adding = |seeds| Process { binding: Process::given(seeds).binding.for_growth(), ..Process::given(seeds) };
    adding("abcde").meets("a", OURS, "a").meets("bcd", None, "abcde").hears("e", Word::Nothing).is_in(OURS);
    adding("abc").meets("c", THEIRS, "c").hears("ab", Word::Nothing).resolves().is_in(None);
}

#[test]
fn a_name_does_not_replace_the_vote() {
    let other = Word::OtherName(ClusterId::from(THEIRS).name());
    for word in [Word::Nothing, Word::Late, Word::Empty, other] {
        Process::named("abc").hears("ab", word).meets("c", NAMESAKE, "cxy").resolves().is_in(None);
        Process::named("ac").hears("a", word).meets("c", NAMESAKE, "cxy").resolves().is_in(None);
        Process::named("abc").hears("ab", word).meets("c", OURS, "abc").is_in(OURS);
    }
    let mut client = Process::named("abc");
    client.hears("a", Word::Nothing).meets_joiners("b", "abc").meets("c", NAMESAKE, "c").resolves().is_in(None);
    Process::named("abc").meets("ab", THEIRS, "ab").is_in(None).meets("c", OURS, "bcd").is_in(OURS).dials("abcd");
}

#[test]
fn no_master_of_another_name_will_do() {
    let mut client = Process::named("a");
    let dispute = client.meets("a", THEIRS, "axy").is_in(None).dials("a").binding.dispute().unwrap();
    assert!(dispute.text.contains("a is of cluster") && dispute.text.contains("named 0000000000000007"));
    assert!(!dispute.is_conflict);
    client.meets("a", OURS, "a").is_in(OURS).meets("a", THEIRS, "a").is_in(OURS).dials("a");
    Process { disks: [(OURS.into(), Recovery::default())].into(), ..Process::named("abc") }
        .meets("abc", THEIRS, "abc")
        .is_in(None);
}

#[test]
fn two_clusters_of_one_name_are_both_refused() {
    for start in [Process::named, Process::given] {
        start("abc").meets("c", NAMESAKE, "abc").is_in(None).meets("ab", OURS, "abc").is_in(None);
        let mut client = start("abc");
        client.meets("abc", OURS, "abc").is_in(OURS).meets("c", NAMESAKE, "abc").is_in(None);
        assert!(client.binding.dispute().unwrap().is_conflict);
        client.hears("c", Word::Nothing).is_in(OURS).meets("c", NAMESAKE, "abc").is_in(None);
        client.hears("ab", Word::Nothing).is_in(None);
    }
}

#[test]
fn a_namesake_is_not_followed_even_at_every_address() {
    for start in [Process::named, Process::given] {
        let mut client = start("abcx");
        client.hears("x", Word::Nothing).meets("abc", OURS, "abc").is_in(OURS);
        client.hears("abc", Word::Nothing).meets("x", NAMESAKE, "abcx").is_in(None);
        client.meets("a", NAMESAKE, "abcx").is_in(None).meets("bc", NAMESAKE, "abcx").is_in(None);
        assert!(client.binding.dispute().unwrap().text.contains(&ClusterId::from(OURS).to_string()));
        client.hears("x", Word::Nothing).meets("abc", OURS, "abc").is_in(OURS);
    }
}

#[test]
fn the_cluster_that_recover_makes_is_followed_at_any_one_address_once_the_old_one_is_silent() {
    for start in [Process::named, Process::given] {
        let mut client = start("abc");
        client.meets("abc", OURS, "abc").meets("c", recovered(OURS), "abc").is_in(None);
        client.hears("ab", Word::Nothing).is_in(recovered(OURS));
        let mut client = start("abc");
        client.meets("abc", OURS, "abc").hears("ab", Word::Nothing).meets("c", recovered(NAMESAKE), "abc").is_in(None);
    }
}

#[test]
fn a_disk_keeps_to_its_own_cluster_beside_a_namesake() {
    let node = || Process { disks: [(OURS.into(), Recovery::default())].into(), ..Process::named("abc") };
    node().meets("ab", NAMESAKE, "abc").is_in(None).meets("c", OURS, "abc").is_in(OURS);
    node().hears("ab", Word::Nothing).meets("c", NAMESAKE, "c").is_in(None);
    node().hears("ab", Word::Nothing).meets("c", NAMESAKE, "abc").is_in(None);
    node().hears("ab", Word::Nothing).meets("c", recovered(OURS), "abc").is_in(recovered(OURS));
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
    beside_theirs().meets("ab", None, "abc").resolves().is_in(None);
    beside_theirs().hears("a", Word::Nothing).meets("b", None, "abc").resolves().is_in(None);
    beside_theirs().hears("a", Word::Nothing).meets_joiners("b", "abc").resolves().is_in(None);
    Process::given("abc").meets("ab", None, "abc").meets("c", OURS, "abc").is_in(OURS);
}

#[test]
fn a_choice_made_while_most_addresses_were_down_is_not_acted_on_against_them() {
    let mut client = Process::given("abc");
    client.hears("ab", Word::Nothing).meets("c", THEIRS, "abc").is_in(THEIRS);
    client.meets("ab", OURS, "abc").is_in(None).hears("c", Word::Nothing).is_in(None);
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
fn a_process_never_goes_back_to_a_cluster_that_was_replaced() {
    let (second, third) = (recovered(OURS), recovered(recovered(OURS)));
    for start in [Process::named, Process::given, Process::with_disk] {
        let mut process = start("abc");
        process.hears("ab", Word::Nothing).meets("c", second, "abc").is_in(second);
        process.meets("ab", OURS, "abc").is_in(None).hears("c", Word::Nothing).is_in(None);
        process.hears("ab", Word::Nothing).meets("c", second, "abc").is_in(second);

        let mut process = start("abc");
        process.meets("abc", OURS, "abc").meets("abc", second, "abc").meets("abc", third, "abc").is_in(third);
        process.meets("abc", OURS, "abc").is_in(None);
    }
}

#[test]
fn a_new_process_hears_the_slowest_address_and_then_never_joins_the_cluster_that_was_replaced() {
    for start in [Process::named, Process::given, Process::with_disk] {
        let mut process = start("abc");
        process.meets("ab", OURS, "abc").is_in(None).meets("c", recovered(OURS), "abc").is_in(None);
        let dispute = process.hears("c", Word::Nothing).is_in(None).binding.dispute().unwrap();
        assert!(dispute.text.contains("replaced"), "{dispute:?}");
    }
}

#[test]
fn a_second_successor_is_followed_only_if_the_first_never_led() {
    let again = u128::from_be_bytes(ClusterId::from(OURS).successor([9; 4]).0);
    let mut client = Process::named("a");
    client.meets("a", OURS, "a").hears("a", Word::Names(recovered(OURS).into())).is_in(recovered(OURS));
    client.meets("a", again, "a").is_in(again).meets("a", recovered(OURS), "a").is_in(None);
}

#[test]
fn a_successor_is_followed_once_no_old_member_answers_and_no_other_name_ever_is() {
    let mut client = Process::given("a");
    client.meets("a", OURS, "abc").meets("bc", OURS, "abc").meets("ab", recovered(OURS), "abd").is_in(None);
    client.hears("c", Word::Awaited).is_in(None).hears("c", Word::Nothing).is_in(recovered(OURS));
    client.meets("a", recovered(OURS), "abd").dials("abd");

    let mut client = Process::given("ab");
    client.hears("b", Word::Nothing).meets("a", OURS, "abc").is_in(OURS).meets("abc", THEIRS, "abc").is_in(None);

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

impl Process {
    #[track_caller]
    fn shuns(&mut self, masters: &str) -> &mut Self {
        let shunned = self.binding.to_dial().into_iter().filter(|it| self.binding.shuns(it));
        assert_eq!(Vec::from_iter(shunned.cloned()), addresses(masters));
        self
    }
}

#[test]
fn a_trial_of_a_backup_at_listed_addresses_is_shunned_even_while_the_real_masters_restart() {
    // The real masters have left every address that the node lists.
    let mut node = Process::with_disk("abc");
    node.meets("abc", OURS, "abcdef").meets("def", OURS, "def").hears("abc", Word::Nothing).shuns("");
    node.meets("abc", OURS, "abc").shuns("abc").hears("def", Word::Nothing).shuns("abc");
    // A real restore begins with a start of its masters.
    node.hears("abc", Word::Nothing).meets("abc", OURS, "abc").shuns("");
}

#[test]
fn a_new_process_keeps_to_the_masters_that_have_most_of_its_addresses() {
    Process::with_disk("abc").meets("a", OURS, "axy").meets("bc", OURS, "bcd").is_in(OURS).shuns("a");
    Process::given("abc").meets("bc", OURS, "bcd").meets("a", OURS, "axy").is_in(OURS).shuns("a");
}

impl Process {
    /// The masters that it meets next are serving, after this many recoveries.
    fn after(&mut self, recoveries: u32) -> &mut Self {
        let recovery = Recovery { number: recoveries, id: 0 };
        (self.history, self.serves) = (Some(History { recovery, restored_among: None }), true);
        self
    }

    fn idle(&mut self) -> &mut Self {
        self.serves = false;
        self
    }

    fn restored_among(&mut self, list: &str) -> &mut Self {
        self.history = Some(History { restored_among: Some(addresses(list)), ..History::default() });
        self.idle()
    }

    fn listens_to(&self, master: &str) -> bool {
        let (binding, master) = (&self.binding, &master.into());
        binding.cluster().is_some_and(|it| binding.word(master) == Word::Names(it)) && !binding.shuns(master)
    }
}

/// The real masters b, c and d have retired x, where a backup is tried. Every sequence of five events is run.
#[test]
fn a_trial_at_a_retired_address_is_never_heard_and_never_keeps_a_process_from_the_real_masters() {
    let events: [fn(&mut Process) -> &mut Process; 8] = [
        |it| it.restored_among("xy").meets("x", OURS, "bcx"),
        |it| it.after(1).meets("x", OURS, "xy"),
        |it| it.after(64).meets("x", recovered(OURS), "xy"),
        |it| it.hears("x", Word::Nothing),
        |it| it.after(0).meets("c", OURS, "bcd"),
        |it| it.after(0).idle().meets("b", OURS, "bcx"),
        |it| it.hears("bcd", Word::Late),
        |it| it.hears("bcd", Word::Nothing),
    ];
    for (start, run) in [Process::named, Process::with_disk].iter().flat_map(|it| (0..1 << 15).map(move |n| (it, n))) {
        let (mut process, order) = (start("xbc"), [0, 3, 6, 9, 12].map(|shift| run >> shift & 7));
        for event in order {
            assert!(!events[event](&mut process).listens_to("x"), "{order:?}");
        }
        if process.binding.word(&"x".into()) == Word::Awaited {
            process.hears("x", Word::Late);
        }
        assert!(process.after(0).meets("bc", OURS, "bcd").listens_to("b"), "{order:?}");
    }
}

#[test]
fn a_trial_without_disks_at_every_listed_address_takes_no_running_process() {
    let mut client = Process::given("abc");
    client.after(0).meets("abc", OURS, "abcdef").meets("def", OURS, "def");
    client.restored_among("abc").meets("abc", OURS, "").shuns("abc").hears("def", Word::Nothing);
    client.after(64).meets("abc", recovered(OURS), "abc").is_in(OURS).shuns("abc");
    assert!(client.after(0).meets("def", OURS, "def").listens_to("d"));
}

#[test]
fn a_real_recovery_is_followed_by_those_that_knew_a_member_or_list_its_masters() {
    for id in [OURS, recovered(OURS)] {
        let mut node = Process::with_disk("abc");
        node.after(0).meets("abc", OURS, "abc").hears("abc", Word::Nothing);
        assert!(node.restored_among("a").meets("a", OURS, "a").listens_to("a"));
        assert!(node.after(64).meets("a", id, "a").listens_to("a"));
        assert!(
            Process::with_disk("aBC")
                .hears("BC", Word::Nothing)
                .after(64)
                .meets("a", id, "abc")
                .resolves()
                .listens_to("a")
        );
    }
    let mut client = Process::given("abc");
    client.after(0).meets("ab", OURS, "abc").after(64).meets("c", recovered(OURS), "c").is_in(None);
    client.hears("c", Word::Nothing).is_in(None);
}

#[test]
fn a_disk_finds_masters_at_any_one_address_if_it_knows_of_their_recovery() {
    let mut node = Process { disks: [(OURS.into(), Recovery { number: 1, id: 0 })].into(), ..Process::given("abc") };
    assert!(node.hears("ab", Word::Nothing).after(1).meets("c", OURS, "c").listens_to("c"));
}

#[test]
fn retired_masters_do_not_outvote_those_that_went_on_with_their_history() {
    let mut client = Process::given("abci");
    client.after(0).idle().meets("ab", OURS, "abcd").restored_among("abc").meets("c", OURS, "def");
    assert!(client.after(0).meets("i", OURS, "ghi").listens_to("i"));
    let mut thawed = Process::given("abci");
    thawed.hears("i", Word::Joining).after(0).meets("abc", OURS, "abc").is_in(OURS);
    assert!(thawed.meets("i", OURS, "ghi").listens_to("i"));
}

//! What a rack's loss costs, and what a cluster does whose racks are few, unequal or relabelled.

mod drains;
mod extras;
mod reports;
mod writers;

use std::{collections::BTreeSet, ops::Range};

use kvkeep_protocol::{admin::*, control::ToMaster, mount::NodeMessage, objects::*, *};

use crate::stage::*;

const MIB: u64 = 1 << 20;
const ROOMY: u64 = 64 << 30;
/// The blocks of a system prompt.
const HEAD: u16 = 6;

/// Node `n` stands in rack `racks[n]`.
fn fleet(racks: &[u128], disk_bytes: u64) -> Stage {
    let mut stage = Stage::with_nodes(0);
    for (node, &rack) in (0..).zip(racks) {
        stage.add_disk(node.into(), disk_bytes, 1 << 16);
        label(&mut stage, node, Some(rack));
    }
    stage.pass_ms(500);
    stage
}

fn even(racks: u128, nodes: u128) -> Vec<u128> {
    (0..nodes).map(|node| node / (nodes / racks)).collect()
}

fn label(stage: &mut Stage, node: u128, rack: Option<u128>) {
    stage.node(node).mount.rack = rack.map(|rack| rack.to_string());
    stage.restart_node(node.into());
}

fn in_rack(stage: &Stage, rack: u128) -> Vec<NamespaceId> {
    stage.nodes.iter().filter(|(_, node)| node.mount.rack == Some(rack.to_string())).map(|(&id, _)| id).collect()
}

fn lose(stage: &mut Stage, rack: u128) {
    for id in in_rack(stage, rack) {
        let node = stage.nodes.get_mut(&id).unwrap();
        (node.beating, node.witnesses) = (false, false);
        stage.master.closed(node.link);
    }
    stage.pass_ms(1500);
}

fn bring_back(stage: &mut Stage, rack: u128) {
    for id in in_rack(stage, rack) {
        let node = stage.nodes.get_mut(&id).unwrap();
        (node.beating, node.witnesses) = (true, true);
        stage.restart_node(id);
    }
    stage.pass_ms(1500);
}

/// Conversation `chain` follows one of so many system prompts, or none.
#[derive(Clone, Copy)]
struct Prompt {
    chain: u128,
    system_prompts: u128,
}

impl Prompt {
    fn key(self, depth: u16) -> u128 {
        let system = self.chain.checked_rem(self.system_prompts).filter(|_| depth < HEAD);
        system.unwrap_or(100 + self.chain) << 16 | u128::from(depth)
    }

    /// In one call.
    fn save(self, stage: &mut Stage, depths: Range<u16>, copies: u8) {
        self.save_beside(stage, depths, copies, None);
    }

    fn save_beside(self, stage: &mut Stage, depths: Range<u16>, copies: u8, lead: Option<Lead>) {
        let mut block = |depth: u16| {
            let mut block = Reserve { copies, beside: lead.map(Box::new), ..stage.wanted(self.key(depth), 2 * MIB) };
            let parent = depth.checked_sub(1).map(|depth| self.key(depth).into());
            block.objects[0].link = Some(Link { parent, depth, is_last: depth + 1 == depths.end });
            block
        };
        let mut waiting = Vec::from_iter(depths.clone().map(&mut block));
        while let Some(first) = waiting.first() {
            let objects = waiting.iter().flat_map(|block| block.objects.clone()).collect();
            let request = Request::Reserve(Reserve { objects, ..first.clone() });
            let Some(Reply::Reserved(answers)) = stage.try_ask(CLIENT, request) else { panic!() };
            for (block, answer) in std::mem::take(&mut waiting).into_iter().zip(answers) {
                match answer {
                    Reserved::Granted(grants) => {
                        assert_eq!(stage.commit(CLIENT, &block, &grants), Some(Committed::Saved))
                    }
                    Reserved::Later => waiting.push(block),
                    other => assert_eq!(other, Reserved::Exists),
                }
            }
        }
    }

    /// The disks of each block, as far as a load would get.
    fn disks(self, stage: &mut Stage, blocks: u16) -> Vec<Vec<NamespaceId>> {
        (0..blocks).map(|depth| disks_of(stage, self.key(depth))).take_while(|disks| !disks.is_empty()).collect()
    }
}

fn disks_of(stage: &mut Stage, key: u128) -> Vec<NamespaceId> {
    let Found::Hit(stored) = stage.find(key) else { return Vec::new() };
    stored.copies.iter().map(|copy| copy.namespace).collect()
}

fn count_racks(stage: &Stage, disks: &[NamespaceId]) -> usize {
    BTreeSet::from_iter(disks.iter().map(|disk| &stage.nodes[disk].mount.rack)).len()
}

/// How many copies the key has, and in how many racks.
fn spread(stage: &mut Stage, key: u128) -> (usize, usize) {
    let disks = disks_of(stage, key);
    (disks.len(), count_racks(stage, &disks))
}

/// Conversations of 24 blocks that grow side by side, in three turns.
fn converse(stage: &mut Stage, chains: Range<u128>, system_prompts: u128, copies: u8) -> Vec<Prompt> {
    let prompts = Vec::from_iter(chains.map(|chain| Prompt { chain, system_prompts }));
    for some in prompts.chunks(10) {
        for turn in [0..12, 12..18, 18..24] {
            some.iter().for_each(|prompt| prompt.save(stage, turn.clone(), copies));
            stage.pass_ms(60);
        }
    }
    prompts
}

fn share_that_loads(stage: &mut Stage, prompts: &[Prompt]) -> f64 {
    prompts.iter().map(|prompt| prompt.disks(stage, 24).len()).sum::<usize>() as f64 / (24 * prompts.len()) as f64
}

fn share_without_the_worst_rack(stage: &mut Stage, racks: u128, prompts: &[Prompt]) -> f64 {
    let without = |rack| {
        lose(stage, rack);
        let share = share_that_loads(stage, prompts);
        bring_back(stage, rack);
        share
    };
    (0..racks).map(without).fold(1.0, f64::min)
}

fn put(stage: &mut Stage, key: u128, copies: u8) {
    let reserve = Reserve { copies, ..stage.wanted(key, SMALL) };
    stage.save(CLIENT, &reserve);
}

fn problems(stage: &Stage) -> Vec<String> {
    stage.master.status().problems.into_iter().map(|problem| problem.kind).collect()
}

fn seats_by_rack(stage: &Stage, racks: u128) -> Vec<usize> {
    let seated = stage.master.catalog().doubts().seats.clone().unwrap().sitting.disks;
    (0..racks).map(|rack| in_rack(stage, rack).iter().filter(|disk| seated.contains(disk)).count()).collect()
}

#[test]
fn a_lost_rack_costs_its_own_share_with_or_without_system_prompts() {
    for (racks, nodes, system_prompts) in [(8, 16, 0), (8, 16, 1), (8, 32, 5), (3, 12, 2), (4, 4, 1)] {
        let mut stage = fleet(&even(racks, nodes), ROOMY);
        let prompts = converse(&mut stage, 0..160, system_prompts, 1);
        let share = share_without_the_worst_rack(&mut stage, racks, &prompts);
        assert!(share >= 1.0 - 1.2 / racks as f64, "{share} with {racks} racks and {system_prompts} prompts");
    }
}

#[test]
fn in_a_full_cache_too() {
    let mut stage = fleet(&even(4, 12), 1024 * MIB);
    converse(&mut stage, 1000..1300, 0, 1);
    assert!(stage.master.status().totals.evicted > 0);
    let prompts = converse(&mut stage, 0..80, 2, 1);
    let whole = share_that_loads(&mut stage, &prompts);
    let share = share_without_the_worst_rack(&mut stage, 4, &prompts) / whole;
    assert!(whole > 0.9 && share >= 0.7, "{share} of {whole}");
}

#[test]
fn with_two_copies_a_lost_rack_costs_nothing_however_unequal_the_racks() {
    for (racks, layout) in [(4, even(4, 12)), (2, vec![0, 0, 0, 0, 0, 1])] {
        let mut stage = fleet(&layout, ROOMY);
        let prompts = converse(&mut stage, 0..30, 1, 2);
        assert_eq!(share_without_the_worst_rack(&mut stage, racks, &prompts), 1.0);
    }
}

#[test]
fn a_stripe_is_as_wide_as_ever_if_its_rack_has_the_nodes() {
    for (racks, width) in [(2, 4), (4, 4), (8, 2)] {
        let mut stage = fleet(&even(racks, 16), ROOMY);
        for prompt in converse(&mut stage, 0..20, 0, 1) {
            let disks = prompt.disks(&mut stage, 24).concat();
            assert_eq!((count_racks(&stage, &disks), BTreeSet::from_iter(disks).len()), (1, width));
        }
    }
}

#[test]
fn a_prompt_that_is_too_large_for_its_rack_is_still_saved_whole() {
    let mut stage = fleet(&even(8, 8), 32 * MIB);
    (1..20).for_each(|chain| Prompt { chain, system_prompts: 0 }.save(&mut stage, 0..24, 1));
    let prompt = Prompt { chain: 0, system_prompts: 0 };
    prompt.save(&mut stage, 0..24, 1);
    assert_eq!(prompt.disks(&mut stage, 24).len(), 24);
}

#[test]
fn a_few_prompts_stay_in_their_heads_rack_and_cost_no_copy() {
    let mut stage = fleet(&even(4, 8), ROOMY);
    let prompts = converse(&mut stage, 0..3, 1, 1);
    stage.pass_ms(2000);
    let disks = Vec::from_iter(prompts.iter().flat_map(|prompt| prompt.disks(&mut stage, 24).concat()));
    assert_eq!((count_racks(&stage, &disks), stage.master.status().totals.copied), (1, 0));
}

#[test]
fn a_shared_heads_copy_outlives_a_failover_and_being_unread_and_counts_toward_no_quota() {
    let mut stage = fleet(&even(4, 8), ROOMY);
    let prompt = converse(&mut stage, 0..10, 1, 1)[0];
    stage.restart();
    stage.pass_ms(3000);
    for (id, node) in stage.nodes.clone() {
        let unread = Vec::from_iter((0..HEAD).map(|depth| (tenant(), prompt.key(depth).into())));
        stage.send(node.link, ToMaster::Node(id, NodeMessage::Unread(unread)));
    }
    for depth in 0..24 {
        assert_eq!(spread(&mut stage, prompt.key(depth)), if depth < HEAD { (2, 2) } else { (1, 1) });
    }
    assert_eq!(stage.master.status().tenants[0].used, (6 + 10 * 18) * footprint(2 * MIB));
}

#[test]
fn a_shared_head_is_copied_again_while_its_rack_is_away() {
    let mut stage = fleet(&even(4, 8), ROOMY);
    let key = converse(&mut stage, 0..10, 1, 1)[0].key(0);
    let first = disks_of(&mut stage, key)[0];
    let rack = (0..4).find(|&rack| in_rack(&stage, rack).contains(&first)).unwrap();
    lose(&mut stage, rack);
    stage.pass_ms(10_000);
    converse(&mut stage, 10..20, 1, 1);
    assert_eq!(spread(&mut stage, key), (2, 2));
    bring_back(&mut stage, rack);
    assert_eq!((spread(&mut stage, key).0, stage.master.status().extra_copies), (3, 2 * u64::from(HEAD)));
}

#[test]
fn a_drain_keeps_each_conversation_in_its_rack() {
    let mut stage = fleet(&even(3, 9), ROOMY);
    let prompts = converse(&mut stage, 0..20, 0, 1);
    stage.admin(AdminRequest::Drain { namespace: 0.into(), on: true });
    stage.pass_ms(3000);
    assert_eq!(stage.namespace(0).objects, 0);
    for prompt in prompts {
        let disks = prompt.disks(&mut stage, 24).concat();
        assert_eq!((disks.len(), count_racks(&stage, &disks)), (24, 1));
    }
}

#[test]
fn a_rack_whose_drain_was_cancelled_takes_copies_and_keeps_its_conversations() {
    let mut stage = fleet(&even(2, 6), ROOMY);
    for on in [true, false] {
        for namespace in in_rack(&stage, 0) {
            assert_eq!(stage.admin(AdminRequest::Drain { namespace, on }), AdminReply::Done);
        }
        if on {
            stage.restart_node(0.into());
            put(&mut stage, 100, 1);
        }
        stage.pass_ms(500);
    }
    for key in 0..20 {
        put(&mut stage, key, 2);
        assert_eq!(spread(&mut stage, key), (2, 2), "key {key}");
    }
    for prompt in converse(&mut stage, 0..20, 0, 1) {
        let disks = prompt.disks(&mut stage, 24).concat();
        assert_eq!((disks.len(), count_racks(&stage, &disks)), (24, 1));
    }
}

#[test]
fn a_spare_goes_to_another_rack_and_never_takes_the_objects_place() {
    let mut stage = fleet(&[0, 0, 0, 0, 0, 1], ROOMY);
    (0..60).for_each(|key| put(&mut stage, key, 1));
    let hot = Vec::from_iter((0..60).filter(|&key| disks_of(&mut stage, key) == [0.into()]));
    stage.node(0).most_read = hot.iter().map(|&key| (key, 100)).collect();
    stage.node(0).load.send = used(200);
    stage.pass_ms(2000);
    assert!(!hot.is_empty() && hot.iter().all(|&key| disks_of(&mut stage, key).contains(&5.into())));
    stage.node(0).most_read.clear();
    stage.take_back_extras();
    assert!(stage.master.status().extra_copies <= 60 / 8);
    assert!(hot.iter().all(|&key| disks_of(&mut stage, key).contains(&0.into())));
}

#[test]
fn repairs_go_to_a_rack_that_has_no_copy() {
    let mut stage = fleet(&even(3, 12), ROOMY);
    (0..100).for_each(|key| put(&mut stage, key, 2));
    lose(&mut stage, 0);
    stage.pass_ms(12_000);
    assert!((0..100).all(|key| spread(&mut stage, key) == (2, 2)));
    bring_back(&mut stage, 0);
    assert!((0..100).all(|key| spread(&mut stage, key) == (2, 2)));
}

#[test]
fn an_empty_rack_beside_full_ones_takes_only_one_copy_of_each_put() {
    let mut stage = fleet(&even(2, 4), BLOCKS * 4096);
    (0..200).for_each(|key| put(&mut stage, key, 2));
    for node in 4..6 {
        stage.add_node(node.into());
        label(&mut stage, node, Some(2));
    }
    for key in 200..230 {
        put(&mut stage, key, 2);
        assert_eq!(spread(&mut stage, key), (2, 2));
    }
}

#[test]
fn copies_that_had_to_share_a_rack_are_named_and_part_once_they_can() {
    let mut stage = fleet(&even(2, 6), ROOMY);
    lose(&mut stage, 1);
    (0..20).for_each(|key| put(&mut stage, key, 2));
    assert_eq!((spread(&mut stage, 0), problems(&stage)), ((2, 1), vec!["too_few_racks".into()]));
    bring_back(&mut stage, 1);
    assert!((0..20).all(|key| spread(&mut stage, key) == (2, 2)) && problems(&stage).is_empty());

    put(&mut stage, 20, 3);
    let copied = stage.master.status().totals.copied;
    stage.pass_ms(20_000);
    assert_eq!((spread(&mut stage, 20), problems(&stage)), ((3, 2), vec!["too_few_racks".into()]));
    assert_eq!(stage.master.status().totals.copied, copied);
}

#[test]
fn copies_follow_labels_that_are_added_changed_or_taken_away() {
    let mut stage = Stage::with_nodes(6);
    (0..60).for_each(|key| put(&mut stage, key, 2));
    for rack_of in [|node| node / 3, |node| node % 3] {
        (0..6).for_each(|node| label(&mut stage, node, Some(rack_of(node))));
        stage.pass_ms(3000);
        assert!((0..60).all(|key| spread(&mut stage, key) == (2, 2)));
    }
    stage.restart();
    assert_eq!(stage.namespace(4).rack.as_deref(), Some("1"));
    (0..6).for_each(|node| label(&mut stage, node, None));
    stage.pass_ms(3000);
    assert!((0..60).all(|key| spread(&mut stage, key).0 == 2) && stage.namespace(4).rack.is_none());
    assert_eq!((stage.master.status().totals.copied, problems(&stage)), (0, vec![]));
}

#[test]
fn no_rack_holds_half_of_the_seats_where_there_are_three_and_two_hold_half_each() {
    let layouts: [(&[u128], &[usize]); 5] = [
        (&even(3, 12), &[3, 2, 2]),
        (&[0, 0, 0, 0, 0, 0, 1, 2], &[1, 1, 1]),
        (&[0, 0, 0, 0, 0, 1, 1, 2], &[2, 2, 1]),
        (&even(2, 10), &[3, 3]),
        (&even(8, 16), &[1, 1, 1, 1, 1, 1, 1, 0]),
    ];
    for (layout, seats) in layouts {
        let stage = fleet(layout, ROOMY);
        assert_eq!((seats_by_rack(&stage, seats.len() as u128), problems(&stage)), (seats.to_vec(), vec![]));
    }
    assert_eq!(problems(&fleet(&[0, 0, 0, 1], ROOMY)), ["rack_holds_witnesses"]);
    assert!(problems(&fleet(&[0, 0, 0], ROOMY)).is_empty());
}

#[test]
fn while_any_rack_is_away_its_blocks_are_saved_again_and_keys_are_removed() {
    for (racks, rack) in [(3, 0), (3, 1), (3, 2), (2, 0), (2, 1)] {
        for away_ms in [0, 12_000] {
            let mut stage = fleet(&even(racks, 12), ROOMY);
            (0..48).for_each(|key| put(&mut stage, key, 1));
            lose(&mut stage, rack);
            stage.pass_ms(away_ms);
            let hidden = Vec::from_iter((0..48).filter(|&key| stage.find(key) == Found::Hidden));
            hidden.iter().for_each(|&key| put(&mut stage, key, 1));
            assert!(!hidden.is_empty() && stage.hits(0..48) == 48);
            let Found::Hit(Stored { object, .. }) = stage.find(0) else { panic!() };
            let removed = stage.try_ask(CLIENT, Request::Remove { key: 0.into(), object: Some(object) });
            assert_eq!(removed, Some(Reply::Removed(Removed::Done)));
        }
    }
}

#[test]
fn a_dead_machine_has_not_departed_because_another_has_its_host_label_and_path() {
    for (dead, other) in [(0, 1), (1, 0)] {
        let mut stage = Stage::with_nodes(3);
        for node in [0, 1] {
            stage.node(node).mount.disk.host = "shared".into();
            stage.restart_node(node.into());
        }
        stage.pass_ms(100);
        stage.node(dead).beating = false;
        stage.pass_ms(11_000);
        stage.restart_node(other.into());
        assert_eq!((stage.namespace(dead).state, stage.namespace(dead).departed), (NamespaceState::Dormant, false));

        stage.add_node(3.into());
        stage.node(3).mount.disk = stage.node(dead).mount.disk.clone();
        stage.restart_node(3.into());
        assert!(stage.namespace(dead).departed, "a new disk serves at its very address");
    }
}

#[test]
fn a_put_waits_for_a_second_rack_that_is_opening_for_half_of_its_time() {
    let mut stage = fleet(&[0, 0, 0, 1], ROOMY);
    stage.node(3).reports = false;
    stage.restart_node(3.into());
    let reserve = Reserve { copies: 2, ..stage.wanted(0, SMALL) };
    for hold_ms in [1000, 900, 800, 700, 600] {
        assert_eq!(stage.reserve(CLIENT, &Reserve { hold_ms, ..reserve.clone() }), Reserved::Later);
        stage.pass_ms(100);
    }
    stage.pass_ms(100);
    stage.save(CLIENT, &Reserve { hold_ms: 400, ..reserve });
    assert_eq!(spread(&mut stage, 0), (2, 1));
}

#[test]
fn a_rack_that_returns_empty_takes_every_conversation_only_while_the_cluster_is_idle() {
    let taken = |percent_busy, earlier: u128| {
        let mut stage = fleet(&even(3, 6), 1024 * MIB);
        converse(&mut stage, 1000..1000 + earlier, 0, 1);
        for node in 6..8 {
            stage.add_disk(node.into(), 1100 * MIB, 1 << 16);
            label(&mut stage, node, Some(3));
        }
        stage.nodes.values_mut().for_each(|node| node.load.send = used(percent_busy));
        stage.pass_ms(3000);
        let (prompts, new) = (converse(&mut stage, 0..40, 0, 1), in_rack(&stage, 3));
        prompts.iter().filter(|it| it.disks(&mut stage, 1).concat().iter().any(|it| new.contains(it))).count()
    };
    assert_eq!(taken(0, 150), 40);
    // Each count varies by two or three with where the disks' turns stand.
    let busy = Vec::from_iter((145..155).map(|earlier| taken(40, earlier)));
    assert!(busy.iter().all(|taken| (9..=13).contains(taken)), "{busy:?}");
    assert!((9 * busy.len()..=12 * busy.len()).contains(&busy.iter().sum()), "{busy:?}");
}

/// K32. As under SGLang, the ranks name a common key that is never stored.
#[test]
fn the_chains_of_one_prompt_share_a_rack_though_a_failover_comes_between_them() {
    let mut stage = fleet(&even(4, 16), ROOMY);
    let rank = |prompt: u128, rank: u128| Prompt { chain: 2 * prompt + rank, system_prompts: 0 };
    let lead = |prompt: u128| Some(Lead { key: (1 << 100 | prompt).into(), parent: None });
    (0..30).for_each(|prompt| rank(prompt, 0).save_beside(&mut stage, 0..3, 1, lead(prompt)));
    stage.restart();
    stage.pass_ms(1000);
    (0..30).map(|at| at * 7 % 30).for_each(|prompt| rank(prompt, 1).save_beside(&mut stage, 0..3, 1, lead(prompt)));
    let mut all = Vec::new();
    for prompt in 0..30 {
        let disks = [0, 1].map(|it| rank(prompt, it).disks(&mut stage, 3).concat()).concat();
        assert_eq!((disks.len(), count_racks(&stage, &disks)), (6, 1), "prompt {prompt}");
        all.extend(disks);
    }
    assert_eq!(count_racks(&stage, &all), 4);
}

#[test]
fn the_chains_of_one_prompt_share_a_rack_in_whatever_order_they_come() {
    let mut stage = fleet(&even(4, 16), ROOMY);
    let mut all = Vec::new();
    for conversation in 0..12 {
        let chains = [0, 1, 2, 3, 4].map(|part| Prompt { chain: 5 * conversation + part, system_prompts: 0 });
        // Three shards, and for each turn a window that follows nothing.
        for (turn, window) in [(0..4, 3), (4..8, 4)] {
            let parent = u16::checked_sub(turn.start, 1).map(|depth| chains[0].key(depth).into());
            let lead = Lead { key: chains[0].key(turn.start).into(), parent };
            let mut saves = [(window, 0..1), (2, turn.clone()), (1, turn.clone()), (0, turn)];
            saves.rotate_left(conversation as usize % 4);
            saves.into_iter().for_each(|(part, depths)| chains[part].save_beside(&mut stage, depths, 1, Some(lead)));
            stage.pass_ms(8000);
        }
        let disks = Vec::from_iter(chains.iter().flat_map(|chain| chain.disks(&mut stage, 8).concat()));
        assert_eq!((disks.len(), count_racks(&stage, &disks)), (3 * 8 + 2, 1));
        all.extend(disks);
    }
    assert_eq!(count_racks(&stage, &all), 4);
}

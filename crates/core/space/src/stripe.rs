//! Which nodes a prefix lies on.
//!
//! A prefix on more nodes loads faster and loads them more evenly. But it is of use only up to its first missing block,
//! so each node is another way to lose most of it. It therefore begins on one node, gains others as it grows, and stops
//! at the square root of their number. On 16 nodes that is `AAAA BBBB CCCC DDDD ABCD ABCD ...`.

use kvkeep_protocol::probe;

/// About the length at which a prefix reaches its full width. Most prompts are shorter, and need less.
pub const WIDENING_BLOCKS: usize = 16;

/// Asking one more node costs a load about what moving this much does. Tiny blocks would only multiply its packets.
const LEAST_RUN_BYTES: u64 = 64 << 10;

/// How many nodes a long prefix lies on, if its blocks take so much of a disk.
pub fn stripe_width(node_count: usize, footprint: u64) -> usize {
    let runs = footprint.saturating_mul(WIDENING_BLOCKS as u64) / LEAST_RUN_BYTES;
    (node_count.isqrt() as u64).min(runs).max(2) as usize
}

/// The same in one of several groups. A small group's square root would put a hot prefix on too few links, and a lost node cuts no
/// more prefixes than in one cluster of all the groups' nodes. Past four nodes, the narrower stripe is worth more.
pub fn stripe_width_among(groups: usize, node_count: usize, footprint: u64) -> usize {
    let as_in_one = stripe_width(node_count * groups, footprint).min(4).min(node_count);
    stripe_width(node_count, footprint).max(as_in_one)
}

/// A prefix, as far as it has been placed.
#[derive(Debug)]
pub struct Stripe<Node> {
    /// The latest first.
    nodes: Vec<Node>,
    width: usize,
    /// Exact until the stripe has its full width.
    blocks: usize,
}

/// Where a prefix's next block should go.
#[derive(Debug, PartialEq)]
pub enum Next<'a, Node> {
    On(Node),
    /// To any node but these.
    Apart(&'a [Node]),
}

impl<Node: Copy + PartialEq> Stripe<Node> {
    /// `earlier` gives the nodes of the prefix's blocks so far, from its last backwards. Only a few are looked at.
    pub fn new(width: usize, earlier: impl Iterator<Item = Node>) -> Self {
        let mut stripe = Self { nodes: Vec::new(), width, blocks: 0 };
        for node in earlier.take(stripe.width * stripe.first_run()) {
            stripe.blocks += 1;
            if stripe.nodes.len() < stripe.width && !stripe.nodes.contains(&node) {
                stripe.nodes.push(node);
            }
        }
        stripe
    }

    /// How many blocks a node takes when it joins the stripe.
    fn first_run(&self) -> usize {
        WIDENING_BLOCKS.div_ceil(self.width)
    }

    /// For objects that each hold many blocks already. A node then takes one at a time.
    pub fn take_turns(&mut self) {
        self.blocks = self.blocks.max(self.width * self.first_run());
    }

    pub fn next(&self) -> Next<'_, Node> {
        let is_widening = self.blocks < self.width * self.first_run();
        if is_widening && !self.blocks.is_multiple_of(self.first_run()) {
            Next::On(self.nodes[0])
        } else if let Some(&longest_ago) = self.nodes.get(self.width - 1) {
            Next::On(longest_ago)
        } else {
            if !self.nodes.is_empty() {
                probe::reached("master: a prefix went on to another node");
            }
            Next::Apart(&self.nodes)
        }
    }

    /// Notes where the next block went, which need not be where it should have.
    pub fn push(&mut self, node: Node) {
        self.blocks += 1;
        self.nodes.retain(|&other| other != node);
        self.nodes.insert(0, node);
        self.nodes.truncate(self.width);
    }
}

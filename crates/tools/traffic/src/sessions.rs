//! What each kind of user asks.
//!
//! Invariant: a block's number is a hash of its content and its parent's number, as an engine's keys are.

use rand::{Rng, SeedableRng, rngs::SmallRng};
use rand_distr::{LogNormal, Zipf};

use crate::{Kind, Shape};

const TENANTS: u32 = 64;
/// Popularity shifts after this many requests for each session in progress.
const SHIFT_AFTER: u64 = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
enum User {
    Chat,
    Agent,
    LongAgent,
    Retrieval,
    Scan,
}

pub struct Session {
    pub number: u64,
    pub tenant: u32,
    user: User,
    /// The whole blocks of the prompt so far.
    history: Vec<u64>,
    /// How many of them other sessions share.
    shared: usize,
    turns: u32,
    /// It ends once it has this many blocks, if not before.
    final_length: usize,
}

pub struct Turn {
    pub blocks: Vec<u64>,
    /// Until the next turn, where 1 is typical.
    pub pause: f64,
    pub is_last: bool,
}

/// What sessions share: the popular prompts and documents.
pub struct World {
    shape: Shape,
    rng: SmallRng,
    requests: u64,
    sessions: u64,
}

impl World {
    pub fn new(shape: Shape) -> Self {
        Self { shape, rng: SmallRng::seed_from_u64(shape.seed), requests: 0, sessions: 0 }
    }

    pub fn start_session(&mut self) -> Session {
        self.sessions += 1;
        let kind = match self.shape.kind {
            Kind::Mixed => match self.rng.random_range(0..10) {
                0..5 => Kind::Chat,
                5..8 => Kind::Retrieval,
                _ => Kind::Agent,
            },
            kind => kind,
        };
        let (tenant, user) = match kind {
            Kind::Chat | Kind::Mixed => (self.pick_tenant(), User::Chat),
            Kind::Agent => (self.pick_tenant(), User::Agent),
            Kind::LongAgent => (self.pick_tenant(), User::LongAgent),
            // One period in four has a batch job that reads documents which nobody asks about again.
            Kind::Retrieval if self.period() % 4 == 2 && self.rng.random_bool(0.4) => (self.pick_tenant(), User::Scan),
            Kind::Retrieval => (self.pick_tenant(), User::Retrieval),
            Kind::ManyTenant => {
                let tenants = self.shape.tenants.unwrap_or(TENANTS);
                let tenant = (self.zipf(tenants, self.shape.tenant_skew) + 5 * self.period()) % u64::from(tenants);
                let users = [User::Chat, User::Agent, User::Retrieval, User::Chat, User::Retrieval, User::Scan];
                (tenant as u32, users[tenant as usize % users.len()])
            }
        };
        let (number, final_length) = (self.sessions, usize::MAX);
        let mut session = Session { number, tenant, user, history: Vec::new(), shared: 0, turns: 0, final_length };
        match user {
            User::Chat => self.add_popular(&mut session, 20, 1.4, 1..5),
            User::Agent => self.add_popular(&mut session, 30, 1.0, 8..33),
            User::LongAgent => {
                // A system prompt with its tools is 8,000 to 24,000 tokens, at 128 to a block.
                let shortest = (self.shape.max_blocks as u64 / 30).clamp(1, 64);
                self.add_popular(&mut session, 8, 1.0, shortest..3 * shortest);
            }
            User::Retrieval | User::Scan => self.add_popular(&mut session, 2, 1.0, 1..3),
        }
        if user == User::Retrieval {
            for _ in 0..self.rng.random_range(1..=2) {
                self.add_popular(&mut session, self.shape.sessions.saturating_mul(10), 0.9, 2..25);
            }
        }
        session.shared = session.history.len();
        if user == User::LongAgent {
            self.plan_long_session(&mut session);
        }
        session
    }

    fn pick_tenant(&mut self) -> u32 {
        self.shape.tenants.map_or(0, |tenants| self.zipf(tenants, self.shape.tenant_skew) as u32 - 1)
    }

    /// These lengths give the median prompt that vLLM reports for agents, 142,000 tokens, where chains may be long enough.
    fn plan_long_session(&mut self, session: &mut Session) {
        let length = self.rng.sample(LogNormal::new(1900f64.ln(), 0.5).expect("the deviation is finite"));
        session.final_length = (length as usize).min(self.shape.max_blocks);
        // A session takes about 80 turns, so the first ones are met midway. Otherwise a short run would see only short prompts.
        if self.requests == 0 {
            for _ in session.shared..self.rng.random_range(0..session.final_length) {
                session.push(self.rng.random());
            }
        }
    }

    pub fn take_turn(&mut self, session: &mut Session) -> Turn {
        self.requests += 1;
        let first = session.turns == 0;
        session.turns += 1;
        // The median number of new blocks, the chance of another turn, and the median pause before it.
        let (new_blocks, goes_on, pause) = match session.user {
            User::Chat if first => (4.0, 0.4, 0.7),
            User::Chat => (1.2, 0.7, 0.7),
            User::Agent => (2.0, 0.93, if self.rng.random_bool(0.1) { 4.0 } else { 0.25 }),
            // The mean is 24.
            User::LongAgent => (14.6, 1.0, 0.3),
            User::Retrieval => (0.5, 0.15, 0.7),
            User::Scan => (30.0, 0.0, 0.7),
        };
        if session.user == User::Agent && self.rng.random_bool(0.08) {
            session.history.truncate(self.rng.random_range(session.shared..=session.history.len()));
        }
        // A step that is tried again branches off within the last few turns.
        if session.user == User::LongAgent && self.rng.random_bool(0.08) {
            let undone = self.spread(new_blocks) as usize;
            session.history.truncate(session.history.len().saturating_sub(undone).max(session.shared));
        }
        for _ in 0..self.spread(new_blocks).round() as usize {
            let content = self.rng.random();
            session.push(content);
        }
        let mut blocks = session.history.clone();
        // A person's prompt ends in a partial block, which the next turn fills. Agents' engines save whole ones only.
        if !matches!(session.user, User::Agent | User::LongAgent) {
            blocks.push(self.rng.random());
        }
        let is_done = blocks.len() >= session.final_length;
        let full = blocks.len() >= self.shape.max_blocks;
        blocks.truncate(self.shape.max_blocks);
        if full {
            session.history.truncate(session.shared);
        }
        let pace = if self.shape.kind == Kind::ManyTenant { 0.5 + f64::from(session.tenant % 5) * 0.4 } else { 1.0 };
        // The answer to a long prompt takes a while, and the next turn can't begin before it ends.
        let answer = if session.user == User::LongAgent { 0.5 } else { 0.0 };
        Turn { blocks, pause: answer + self.spread(pause * pace), is_last: is_done || !self.rng.random_bool(goes_on) }
    }

    fn period(&self) -> u64 {
        self.requests / (SHIFT_AFTER * u64::from(self.shape.sessions))
    }

    /// Appends one of `count` texts. Each period a third of the ranks, the top ones too, pass to new texts.
    fn add_popular(&mut self, session: &mut Session, count: u32, skew: f64, blocks: std::ops::Range<u64>) {
        let rank = self.zipf(count, skew);
        let text = mix(mix(mix(self.shape.seed, count.into()), rank), (self.period() + rank) / 3);
        for index in 0..blocks.start + text % (blocks.end - blocks.start) {
            session.push(mix(text, index));
        }
    }

    fn zipf(&mut self, count: u32, skew: f64) -> u64 {
        self.rng.sample(Zipf::new(f64::from(count), skew).expect("count and skew are positive")) as u64
    }

    /// A heavy-tailed value with this median.
    fn spread(&mut self, median: f64) -> f64 {
        self.rng.sample(LogNormal::new(median.ln(), 1.0).expect("the deviation is finite"))
    }
}

impl Session {
    fn push(&mut self, content: u64) {
        let parent = self.history.last().copied().unwrap_or(self.tenant.into());
        self.history.push(mix(parent, content));
    }
}

fn mix(first: u64, second: u64) -> u64 {
    let hash = |value| SmallRng::seed_from_u64(value).random::<u64>();
    hash(hash(first) ^ second)
}

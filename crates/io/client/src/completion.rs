//! What a caller is told of a call that has ended.

use std::time::Instant;

use kvkeep_client_core::{
    Answer, CallError, Location, Origin, Outcome, Recompute, Status, Stream, Waits, choice::Chosen,
};

use crate::{Error, Kind, Ticket};

/// The end of an operation. Its buffers are the caller's again.
#[derive(Debug)]
pub struct Completion {
    pub ticket: Ticket,
    /// One for each buffer, or for each key of an operation without buffers.
    pub answers: Result<Vec<Answer>, Error>,
    /// For each answer of a read that is a hit, where its bytes came from. For `origins`, where they would.
    pub origins: Vec<Origin>,
    /// What a `locate` found.
    pub location: Option<Location>,
    /// What an `open_load` or a `locate_prefix` found.
    pub prefix: Prefix,
    /// Where a load's time went. Those of a streaming load's calls add up to the whole.
    pub waits: Waits,
    /// What a `choose` found, unless there is only one group. [`Client::choice`](crate::Client::choice) takes it.
    pub chosen: Option<Chosen>,
    /// The buffers that were given as vectors, in order.
    pub buffers: Vec<Vec<u8>>,
}

/// A load of a prefix that has had its lookup. Its blocks can be read, in any parts, until that load's deadline.
#[derive(Clone, Debug, Default)]
pub struct Prefix {
    pub(crate) locations: Vec<Location>,
    pub(crate) times: Option<Times>,
    pub(crate) stream: Option<Stream>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Times {
    pub began: Instant,
    pub deadline: Instant,
    pub recompute: Option<Recompute>,
}

impl Prefix {
    /// How many leading keys were found.
    pub fn len(&self) -> usize {
        self.locations.len()
    }

    pub fn is_empty(&self) -> bool {
        self.locations.is_empty()
    }

    /// Where each of those blocks is, head first.
    pub fn locations(&self) -> &[Location] {
        &self.locations
    }
}

impl Completion {
    /// `origins` says of each answer where its bytes came from, or whether the local cache holds its object.
    pub(crate) fn new(
        ticket: Ticket,
        (kind, times, stream): (Kind, Times, Option<Stream>),
        waits: Waits,
        result: Result<Outcome, CallError>,
        mut origins: Vec<Origin>,
        buffers: Vec<Vec<u8>>,
    ) -> Self {
        let is_local = |index: usize| origins.get(index) == Some(&Origin::Local);
        let (mut location, mut chosen) = (None, None);
        let mut prefix = Prefix::default();
        let answers = result.map_err(Error::from).map(|outcome| match outcome {
            Outcome::Answers(answers) => answers,
            Outcome::Located(found) => vec![Answer::hit(location.insert(found).size)],
            Outcome::Chosen(found) => {
                chosen = found;
                Vec::new()
            }
            Outcome::Identified(objects) => {
                let answers = judge(kind, &objects, is_local);
                if kind.finds_prefix() {
                    let locations = objects.into_iter().map_while(Result::ok).collect();
                    prefix = Prefix { locations, times: Some(times), stream };
                }
                answers
            }
        });
        origins.resize(answers.as_ref().map_or(0, Vec::len), Origin::Node);
        Self { ticket, answers, origins, location, prefix, waits, chosen, buffers }
    }

    /// How many leading answers are hits.
    pub fn leading_hits(&self) -> usize {
        self.answers.iter().flatten().take_while(|answer| answer.is_hit()).count()
    }
}

fn judge(kind: Kind, objects: &[Result<Location, Answer>], is_local: impl Fn(usize) -> bool) -> Vec<Answer> {
    let first_gap = (0..objects.len()).find(|index| !is_local(*index)).unwrap_or(objects.len());
    let answer = |(index, object): (usize, &Result<Location, Answer>)| match object {
        Ok(_) if kind == Kind::ExistsLocally && !is_local(index) => Status::Miss.into(),
        Ok(_) if kind == Kind::Prefetch && index >= first_gap => Status::Miss.into(),
        Ok(location) => Answer::hit(location.size),
        Err(answer) => *answer,
    };
    objects.iter().enumerate().map(answer).collect()
}

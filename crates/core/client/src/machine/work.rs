//! What a call has under way. Only a remove and a choice involve more than one group.

use kvkeep_protocol::{ClusterId, objects::Reply};

use crate::{
    CallError, Cause, Outcome,
    choice::Search,
    context::{Process, Step, Task},
    group::Group,
    masters::Answered,
    remove::Removal,
};

pub(super) enum Work {
    InGroup {
        group: usize,
        /// Whose answers or locations it holds.
        cluster: Option<ClusterId>,
        task: Box<dyn Task>,
    },
    Removal(Removal),
    Search(Box<Search>),
}

/// Why a reply ends its call.
pub(super) enum Stop {
    Unsupported,
    Error(CallError),
}

impl Work {
    /// The error that it fails with, if masters that it needs have turned the client away. A choice needs only one group.
    pub fn refusal(&self, groups: &[Group]) -> Option<CallError> {
        let mut live = groups.iter().filter(|group| group.is_live);
        match self {
            Self::InGroup { group, .. } => groups[*group].refusal.clone(),
            Self::Removal(_) => live.find_map(|group| group.refusal.clone()),
            Self::Search(_) => groups[0].refusal.clone().filter(|_| live.all(|group| group.refusal.is_some())),
        }
    }

    pub fn advance(&mut self, process: &mut Process, groups: &mut [Group]) -> Step {
        match self {
            Self::InGroup { group, task, .. } => task.advance(&mut process.with(&mut groups[*group])),
            Self::Removal(removal) => removal.advance(process, groups),
            Self::Search(search) => search.advance(process, groups),
        }
    }

    pub fn replied(
        &mut self,
        process: &mut Process,
        groups: &mut [Group],
        from: usize,
        Answered { id, reply, resent, .. }: Answered,
    ) -> Result<(), Stop> {
        let task = match self {
            Self::InGroup { cluster, task, .. } => {
                *cluster = groups[from].cluster;
                task.as_mut()
            }
            Self::Removal(removal) => removal.part(from).expect("a part that has ended has forgotten its requests"),
            Self::Search(search) => {
                let answer = if let Reply::Probed(answer) = reply { Some(answer) } else { None };
                search.replied(process.now, groups, (from, id), answer);
                return Ok(());
            }
        };
        match reply {
            Reply::Unsupported(why) => {
                tracing::warn!("a call is unavailable: {why}");
                Err(Stop::Unsupported)
            }
            Reply::Invalid(why) => Err(Stop::Error(CallError::Refused(why))),
            reply => task.replied(&mut process.with(&mut groups[from]), id, reply, resent).map_err(Stop::Error),
        }
    }

    /// Without a `cause`, the deadline has come.
    pub fn give_up(&mut self, process: &mut Process, groups: &mut [Group], cause: Option<Cause>) -> Outcome {
        match self {
            Self::InGroup { group, task, .. } => {
                let cause = cause.or(groups[*group].is_disputed.then_some(Cause::Disputed));
                task.give_up(&mut process.with(&mut groups[*group]), cause)
            }
            Self::Removal(removal) => removal.give_up(process, groups, cause),
            Self::Search(search) => search.give_up(),
        }
    }
}

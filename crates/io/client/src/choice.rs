//! The calls of a client that has several groups.

use kvkeep_client_core::choice::Chosen;

use crate::{Client, Error, Operation, operation::Defaults};

/// Where to load and save one prompt. The counts are hints, and are `None` if there is only one group.
#[derive(Clone)]
pub struct Choice {
    pub source: Client,
    /// How many leading blocks the source has.
    pub matched: Option<usize>,
    /// A save with a keep or a pin never moves, so this client sends one to the source's group.
    pub target: Client,
    /// How many leading blocks the target has. Save from there on, or from the end of the load if that was shorter.
    pub held: Option<usize>,
}

impl Client {
    /// Asks every group how much of a prompt it has. That counts as no use or miss, and a group that is late or down is left
    /// out. With one group, no master is asked.
    pub fn choose(&self, keys: &[impl AsRef<[u8]>]) -> Result<Choice, Error> {
        if self.groups().len() == 1 {
            return Ok(self.choice(None));
        }
        let completion = self.run(Operation::choose(keys))?;
        completion.answers.map(|_| self.choice(completion.chosen))
    }

    /// The clients for the [`Completion::chosen`](crate::Completion::chosen) of a submitted `choose`.
    pub fn choice(&self, chosen: Option<Chosen>) -> Choice {
        let Chosen { source, target, .. } = chosen.unwrap_or_default();
        Choice {
            source: self.in_group(source),
            matched: chosen.map(|chosen| chosen.matched),
            target: self.with_defaults(Defaults { group: target, keeps_in: source, ..self.defaults }),
            held: chosen.map(|chosen| chosen.held),
        }
    }

    /// The same client, whose loads and saves go to the group on this line of the cluster file, from 0. They are `Unavailable`
    /// while that line is missing, pending or retired. A remove still goes to every group.
    pub fn in_group(&self, group: usize) -> Self {
        self.with_defaults(Defaults { group, keeps_in: group, ..self.defaults })
    }

    /// The number of its group, which means the same in every process that has the same cluster file.
    pub fn group(&self) -> usize {
        self.defaults.group
    }
}

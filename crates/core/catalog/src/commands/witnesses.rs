//! The witnesses and their roll calls.

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{Epoch, NamespaceId, TenantId};

use crate::{Call, CallOutcome, Catalog, Panel, Seats};

/// New tags are from 160 to 175.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum WitnessCommand {
    /// This disk has shown a mark that the log lacks.
    HistoryLost { owner: Option<TenantId>, witness: NamespaceId } = 23,
    /// Begins the term of a leader whose election could not rule out lost history. The records so far are withheld
    /// until [`WitnessCommand::Called`], and no put is granted until [`WitnessCommand::DoubtWitnessed`].
    Doubt {
        /// The election depended on a folder that is a copy. Only earlier releases hold such elections.
        is_copied: bool,
    } = 160,
    /// Enough of the witnesses have stored a mark from after the last doubt.
    DoubtWitnessed = 161,
    /// Names the witnesses. Void while an earlier panel is still leaving, or the log awaits an operator.
    Seat(Panel) = 162,
    /// The panel that is leaving has witnessed that.
    Retire = 163,
    /// How far the witnesses have stored the log.
    Witnessed(u64) = 164,
    /// What has come of a roll call.
    Called { through: Epoch, outcome: CallOutcome } = 165,
    /// An operator has chosen to go on from this log, though it [awaits](crate::Doubts::awaits_operator) one.
    Resume = 166,
    /// What the first primary has made of an earlier release's witnesses: see [`Catalog::upgrade`].
    Upgrade { seats: Option<Seats>, calls: Vec<Call>, awaits_operator: bool } = 167,
    /// Ends the nodes' alarm. The objects from before the [last seam](Catalog::last_seam) are hidden until they have been dropped,
    /// and the history that was lost before it is forgiven. Only 0.5.0 logs it.
    GiveUp { seam: Epoch } = 168,
}

impl WitnessCommand {
    pub(crate) const TAGS: &[u8] = &[23, 160, 161, 162, 163, 164, 165, 166, 167, 168];
}

impl Catalog {
    pub(crate) fn apply_witness(&mut self, command: &WitnessCommand, previous: u64) {
        let doubts = &mut self.doubts;
        match *command {
            WitnessCommand::Doubt { is_copied } => {
                // Like `Forced`, it may stand where a lost command of the last epoch stood.
                self.position = previous;
                self.doubt(is_copied);
            }
            WitnessCommand::DoubtWitnessed => {
                doubts.unwitnessed_doubt.take().into_iter().for_each(|it| doubts.unwitnessed.witnessed(it));
            }
            WitnessCommand::Seat(ref panel) => doubts.seat(panel, self.position),
            WitnessCommand::Retire => doubts.seats.iter_mut().for_each(|seats| seats.leaving = None),
            WitnessCommand::Witnessed(position) => doubts.unwitnessed.witnessed(position),
            WitnessCommand::Called { through, outcome } => doubts.called(through, outcome),
            WitnessCommand::GiveUp { seam } => self.give_up(seam),
            WitnessCommand::Resume => doubts.awaits_operator = false,
            WitnessCommand::HistoryLost { owner, witness } => _ = doubts.lost.entry(owner).or_insert(witness),
            WitnessCommand::Upgrade { ref seats, ref calls, awaits_operator } => {
                (doubts.seats, doubts.calls) = (seats.clone(), calls.clone());
                (doubts.awaits_operator, doubts.old) = (awaits_operator, None);
            }
        }
    }
}

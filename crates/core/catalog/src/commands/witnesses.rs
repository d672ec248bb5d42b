//! The witnesses and their roll calls.

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{Epoch, ExtentGeneration, NamespaceId, TenantId};

use crate::{CallOutcome, Catalog, Panel};

/// New tags are from 160 to 175.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum WitnessCommand {
    /// This disk has shown a mark that the log lacks.
    HistoryLost { owner: Option<TenantId>, witness: NamespaceId } = 23,
    /// Names the witnesses among this owner's disks. Void while an earlier panel is still leaving.
    Seat { owner: Option<TenantId>, panel: Panel } = 28,
    /// How far each tenant's witnesses have stored the log.
    Witnessed(Vec<(TenantId, u64)>) = 30,
    /// What has come of a roll call.
    Called { owner: Option<TenantId>, through: Epoch, outcome: CallOutcome } = 31,
    /// The panel that is leaving has witnessed that.
    Retire { owner: Option<TenantId> } = 36,
    /// Begins the term of a leader whose election could not rule out lost history. The records so far are withheld
    /// until [`WitnessCommand::Called`], and no put is granted until [`WitnessCommand::Told`].
    Doubt = 37,
    /// Enough of this owner's witnesses have stored a mark from after the last doubt.
    Told { owner: Option<TenantId> } = 38,
    /// Leaves the tenant's lenders only its [early](crate::Early) values to witness: those granted below this generation,
    /// which no earlier grant has reached. Void unless both they and the nodes sit.
    Narrow { tenant: TenantId, below: ExtentGeneration } = 39,
    /// These disks are [unaware](crate::Unaware) no longer.
    Aware(Vec<NamespaceId>) = 42,
    /// Makes each disk that holds anything [unaware](crate::Unaware). A primary whose log
    /// [awaits](crate::Doubts::awaits_upgrade) it proposes it before any disk mounts.
    Upgraded = 43,
}

impl WitnessCommand {
    pub(crate) const TAGS: &[u8] = &[23, 28, 30, 31, 36, 37, 38, 39, 42, 43];
}

impl Catalog {
    pub(crate) fn apply_witness(&mut self, command: &WitnessCommand, previous: u64) {
        match *command {
            WitnessCommand::Doubt => {
                // Like `Forced`, it may stand where a lost command of the last epoch stood.
                self.position = previous;
                self.doubt();
            }
            WitnessCommand::Told { owner } => {
                self.doubts.untold.remove(&owner);
                self.doubts.awaits_upgrade = false;
            }
            WitnessCommand::Upgraded => {
                self.await_holders(|_| true);
                self.doubts.awaits_upgrade = false;
            }
            WitnessCommand::Aware(ref disks) => self.doubts.unaware.remove(disks),
            WitnessCommand::Narrow { tenant, below } => self.doubts.narrow(tenant, below, self.position),
            WitnessCommand::Called { owner, through, outcome } => self.called(owner, through, outcome),
            WitnessCommand::Seat { owner, ref panel } => self.doubts.seat(owner, panel, self.position),
            WitnessCommand::Retire { owner } => self.retire(owner),
            WitnessCommand::Witnessed(ref positions) => {
                positions.iter().for_each(|&(tenant, position)| self.doubts.unwitnessed.witnessed(tenant, position));
            }
            WitnessCommand::HistoryLost { owner, witness } => _ = self.doubts.lost.entry(owner).or_insert(witness),
        }
    }
}

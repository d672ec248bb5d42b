//! A save with `pin` pins the keys that are already stored, and says that they exist only once the log has the pin.

use kvkeep_catalog::{Command, Held, PinCommand};
use kvkeep_protocol::{
    TenantId,
    objects::{Reserve, Reserved},
};

use super::room::eviction::Evictions;
use crate::context::Context;

/// `held` is what the request's keys hold. A key that is pinned already is pinned again, since its pin may have lapsed.
/// One that is being evicted has to be saved anew.
pub(super) fn pin_stored(
    cx: &mut Context,
    evictions: &Evictions,
    tenant: TenantId,
    request: &Reserve,
    held: &Held,
    answers: &mut [Reserved],
) {
    let mut keys = Vec::new();
    for (at, answer) in answers.iter_mut().enumerate().filter(|(_, answer)| **answer == Reserved::Exists) {
        keys.push(request.objects[at].identity.key);
        // At once, or it could be chosen for eviction before the log has the pin.
        held.copies(at).iter().for_each(|&slot| cx.ranking.pin(cx.catalog, slot));
        if held.copies(at).iter().any(|&slot| evictions.is_victim(slot) || !cx.catalog.record(slot).terms().pinned) {
            *answer = Reserved::Later;
        }
    }
    if !keys.is_empty() {
        cx.out.propose(&Command::Pin(PinCommand::Pin { tenant, keys }));
    }
}

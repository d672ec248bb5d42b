//! A save with `pin` pins the keys that are already stored, and says that they exist only once the log has the pin.

use kvkeep_catalog::{Command, Held};
use kvkeep_protocol::{
    TenantId,
    objects::{Reserve, Reserved},
};

use crate::context::Context;

/// `held` is what the request's keys hold. A key that is pinned already is pinned again, since its pin may have lapsed.
pub(super) fn pin_stored(cx: &mut Context, tenant: TenantId, request: &Reserve, held: &Held, answers: &mut [Reserved]) {
    let mut keys = Vec::new();
    for (at, answer) in answers.iter_mut().enumerate().filter(|(_, answer)| **answer == Reserved::Exists) {
        keys.push(request.objects[at].identity.key);
        if !held.copies(at).iter().all(|&slot| cx.catalog.record(slot).terms().pinned) {
            *answer = Reserved::Later;
        }
    }
    if !keys.is_empty() {
        cx.out.propose(&Command::Pin { tenant, keys });
    }
}

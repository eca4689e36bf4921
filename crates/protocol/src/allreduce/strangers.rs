//! What a group's leader believes of a stranger's check-in.

use crate::types::ids::Epoch;
use crate::types::norms::PastNorms;
use crate::wire::message::{CheckIn, Entry};

/// Leaves only what is about the stranger's own gradient. It owns nothing, accuses nobody, and has no say in the median
/// norm. Its own norms stay, since they can leave out nobody else.
pub(super) fn believe(check_in: &mut CheckIn) {
    let CheckIn { group: _, entry, pace: _, next_pace: _, sending_for: _, has_fed } = check_in;
    let Entry {
        info,
        seated: _,
        ready: _,
        lag: _,
        may_own,
        mark,
        offered: _,
        norms,
        holding,
        stuck_in_group,
        stuck_in_swarm,
        links,
    } = entry;
    (*may_own, *holding, *has_fed, *mark, norms.past) = (false, None, false, Epoch(0), PastNorms::Unknown);
    (*stuck_in_group, *stuck_in_swarm, *links, info.checkpoints, info.disk_failed) = Default::default();
}

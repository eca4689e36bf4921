//! Tells the user whose gradients the swarm leaves out for being far larger or smaller than the others'.

use std::time::Duration;

use arrayvec::ArrayString;
use swarmstep_protocol::{Epoch, PeerKey, Time};
use swarmstep_trust::Name;
use tracing::warn;

use super::report::Warning;

/// The warning stays for this long after the last such epoch.
const SHOWN: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(super) struct Outliers {
    epoch: Epoch,
    last: Option<(Time, Warning)>,
}

impl Outliers {
    /// Takes [`Snapshot::outliers`](swarmstep_protocol::Snapshot::outliers).
    pub fn look(
        &mut self,
        now: Time,
        me: PeerKey,
        (epoch, peers): &(Epoch, Vec<PeerKey>),
        name_of: impl Fn(&PeerKey) -> Option<Name>,
    ) {
        let is_new = std::mem::replace(&mut self.epoch, *epoch) != *epoch;
        let Some(first) = peers.first().filter(|_| is_new) else { return };
        let warning = if peers.contains(&me) {
            Warning::OutlyingGradients
        } else {
            let name = name_of(first).map_or_else(|| format!("the peer {first:?}"), |name| name.to_string());
            let name = ArrayString::from(&name).expect("a name has at most 64 bytes");
            Warning::MemberLeftOut { name, others: peers.len() as u32 - 1 }
        };
        if self.warning(now).is_none() {
            // Also for a user who shows no progress and asks for no status.
            warn!("{warning}");
        }
        self.last = Some((now, warning));
    }

    pub fn warning(&self, now: Time) -> Option<Warning> {
        self.last.filter(|&(at, _)| now - at < SHOWN).map(|(_, warning)| warning)
    }
}

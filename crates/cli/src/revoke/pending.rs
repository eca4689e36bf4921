//! Delivers the revocations that the organiser's folder has signed, and that have reached no member.

use std::collections::BTreeSet;

use swarmstep_node::office::Office;
use swarmstep_node::trust::{Name, Notice, Place};
use swarmstep_node::{Scouted, deliver, find_members};

use super::IF_IT_VOTED;
use crate::join::dht_for;
use crate::{Failure, names};

/// Tries `peers`, or else all that the folder knows of, and says what has come of it.
pub fn deliver_pending(office: &Office, peers: &[Place]) -> Result<(), Failure> {
    let (whose, mut earlier): (BTreeSet<Name>, Vec<_>) = office.undelivered()?.into_iter().unzip();
    let Some(revocation) = earlier.pop() else { return Ok(()) };
    let invitation = office.passing_invitation(peers)?;
    let known = office.members()?.into_iter().map(|it| it.address).chain(office.seen_by_first_peer());
    let known = Vec::from_iter(known.filter(|_| peers.is_empty()));
    let peers = match find_members(&invitation, &known, &office.revoked()?, &dht_for(office.folder()))? {
        Scouted::Members(found) => {
            invitation.peers().iter().cloned().chain(found.iter().map(|it| it.address.into())).collect()
        }
        Scouted::Revoked => invitation.peers().into(),
        Scouted::Nobody => Vec::new(),
    };
    let notice = Notice { run: invitation.run(), revocation, earlier, peers };
    if deliver(&notice, &office.revoked()?)?.iter().any(|(_, outcome)| outcome.is_ok()) {
        office.note_delivered(notice.revocations())?;
        eprintln!(
            "A peer now has the revocation of {}, which was signed earlier. {IF_IT_VOTED}",
            names::some_of(&whose)
        );
    } else {
        warn_of_undelivered(&whose);
    }
    Ok(())
}

pub fn warn_of_undelivered(whose: &BTreeSet<Name>) {
    if !whose.is_empty() {
        eprintln!(
            "A REVOCATION MAY NOT BE IN FORCE: no peer is known to have that of {}. Run `swarmstep revoke` again where a peer \
             answers, unless you have carried it to one with --deliver.",
            names::some_of(whose)
        );
    }
}

//! Delivers the revocations that the organiser's folder has signed, and that have reached no member.

use std::collections::{BTreeMap, BTreeSet};

use swarmstep_node::trust::{Name, Notice, Place, Revocation};
use swarmstep_node::visit::Visit;
use swarmstep_node::{Scouted, deliver, find_members, is_delivered};
use swarmstep_organiser::office::Office;

use super::{IF_IT_VOTED, UNSEEN_INVITATIONS};
use crate::join::dht_for;
use crate::{Failure, names};

/// Tries `peers`, or else all that the folder knows of, and says what has come of it. Gives the names of those that no peer took.
pub fn deliver_pending(office: &Office, peers: &[Place]) -> Result<BTreeSet<Name>, Failure> {
    let (whose, mut earlier): (BTreeSet<Name>, Vec<_>) = office.undelivered()?.into_iter().unzip();
    let Some(revocation) = earlier.pop() else { return Ok(whose) };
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
    let outrun = outrun_names(office, &notice)?;
    if !deliver(&notice, &office.revoked()?)?.iter().any(|(_, outcome)| outcome.is_ok()) {
        warn_of_undelivered(&whose);
        return Ok(whose);
    }
    let done = &whose - &outrun;
    office
        .note_delivered(office.undelivered()?.into_iter().filter(|(name, _)| done.contains(name)).map(|(_, it)| it))?;
    if !done.is_empty() {
        eprintln!(
            "A peer now has the revocation of {}, which was signed earlier. {IF_IT_VOTED}",
            names::some_of(&done)
        );
    }
    if !outrun.is_empty() {
        eprintln!(
            "A LATER INVITATION MAY STILL GET IN: this folder is a copy, and the swarm may know of more for {}. Run `swarmstep \
             revoke` again.",
            names::some_of(&outrun)
        );
    }
    Ok(BTreeSet::new())
}

#[derive(Debug, thiserror::Error)]
#[error("no peer has taken the revocations in that answer, so nothing was ordered: run this again")]
struct NotTaken;

/// Hands the revocations in an offline key's answer to the peers in reach. All who had them may be gone.
pub fn deliver_carried(visit: &mut Visit, revocations: &[Revocation]) -> Result<(), Failure> {
    let Some((&revocation, earlier)) = revocations.split_last() else { return Ok(()) };
    let notice =
        Notice { run: visit.charter().run(), revocation, earlier: earlier.into(), peers: visit.places_in_reach() };
    let outcomes = visit.meanwhile(move || deliver(&notice, &[]))??;
    Ok(outcomes.iter().any(|(_, outcome)| outcome.is_ok()).then_some(()).ok_or(NotTaken)?)
}

/// The names that a copy of the folder has revoked, and whose last revocation is not known to be news to the notice's peers.
/// Only `revoke` may sign the next: this could be an old revocation, after which the name was rightly invited again.
fn outrun_names(office: &Office, notice: &Notice) -> Result<BTreeSet<Name>, Failure> {
    let (mut pending, mut outrun) = (BTreeMap::<Name, Vec<_>>::new(), BTreeSet::new());
    if !office.knows_all_volunteers()? {
        office.undelivered()?.into_iter().for_each(|(name, it)| pending.entry(name).or_default().push(it));
    }
    for (name, signed) in pending.into_iter().filter(|(_, signed)| signed.len() > UNSEEN_INVITATIONS) {
        let last = Notice { revocation: signed[signed.len() - 1], ..notice.clone() };
        // If this folder has invited the name since, a later invitation is meant to get in.
        if !office.has_invited(&name)? && is_delivered(&last, &office.revoked()?)? != Some(false) {
            outrun.insert(name);
        }
    }
    Ok(outrun)
}

pub fn warn_of_undelivered(whose: &BTreeSet<Name>) {
    if !whose.is_empty() {
        eprintln!(
            "A REVOCATION MAY NOT BE IN FORCE: no peer is known to have that of {}. Run `swarmstep revoke` again where a peer \
             answers, unless you have carried it to one with --deliver. If you have invited that name since, repeat the \
             `invite` instead: `revoke` would end the new invitation too.",
            names::some_of(whose)
        );
    }
}

//! Finds members that can be dialled, for an invitation to name.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use swarmstep_protocol::{InvitationId, PeerKey};
use swarmstep_trust::door::Rebuff;
use swarmstep_trust::{Invitation, MAX_PLACES, Place, Revocation};
use tokio::time::timeout;

use crate::admission::errand::{self, ErrandError};
use crate::admission::invitation_id;
use crate::net::VERSION;
use crate::rendezvous::{self, Dht};
use crate::{places, transport};

/// Somebody is waiting, on a machine that may be offline.
const TIME_LIMIT: Duration = Duration::from_secs(2);
const MAX_CALLS: usize = 128;
/// The answers of so many volunteers leave a choice, and the rest are not waited for.
const ENOUGH: usize = 2 * MAX_PLACES;

/// Where a member has answered, and whose peer it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)] // The names say it.
pub struct Member {
    pub address: SocketAddr,
    pub volunteer: InvitationId,
}

/// What has come of asking the swarm with an invitation.
#[derive(Debug)]
pub enum Scouted {
    /// Those that have answered and are not named yet, the best first.
    Members(Vec<Member>),
    /// Nobody has answered.
    Nobody,
    /// A peer has proved that the invitation is revoked.
    Revoked,
}

/// A member that has answered.
pub(crate) struct Found {
    address: SocketAddr,
    peer: PeerKey,
    volunteer: InvitationId,
    up_seconds: u32,
    /// Whether it was reached by a place that the invitation names.
    is_named: bool,
    /// Whether it gives this address as its own. Any other may be a relay, which its owner can turn off.
    is_at_home: bool,
}

/// Asks the peers that `invitation` names and those `known` before for others, and these in turn. The `revoked` count
/// as nobody. Blocks for two seconds at most, unless nobody answers and the run has records in the DHT to go on with.
pub fn find_members(
    invitation: &Invitation,
    known: &[SocketAddr],
    revoked: &[InvitationId],
    dht: &Dht,
) -> io::Result<Scouted> {
    match ask(invitation, known, revoked)? {
        Scouted::Nobody if invitation.record_keys().is_some() => {
            ask(invitation, &rendezvous::look_up(invitation, dht)?, revoked)
        }
        scouted => Ok(scouted),
    }
}

fn ask(invitation: &Invitation, known: &[SocketAddr], revoked: &[InvitationId]) -> io::Result<Scouted> {
    let mut found = Vec::new();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(async { timeout(TIME_LIMIT, search(invitation, known, revoked, &mut found)).await });
    Ok(match outcome {
        Ok(Some(_)) => Scouted::Revoked,
        _ if found.is_empty() => Scouted::Nobody,
        _ => Scouted::Members(best(found)),
    })
}

/// Ends at once if it is given the proof that `invitation` is revoked.
pub(crate) async fn search(
    invitation: &Invitation,
    known: &[SocketAddr],
    revoked: &[InvitationId],
    found: &mut Vec<Found>,
) -> Option<Revocation> {
    let look_up = |place| places::resolve(std::slice::from_ref(place));
    let mut lookups: FuturesUnordered<_> = invitation.peers().iter().map(look_up).collect();
    let (mut transport, mut calls) = (transport::tcp(), FuturesUnordered::new());
    let (mut called, mut named, mut next) = (HashSet::new(), HashSet::new(), known.to_vec());
    named.extend(invitation.peers().iter().filter_map(Place::address));
    // How many more addresses are taken on each volunteer's word, so that none can use up the calls.
    let mut credits = HashMap::new();
    while credits.len() < ENOUGH {
        let is_due = |it: &SocketAddr| (called.len() < MAX_CALLS || named.contains(it)) && called.insert(*it);
        for address in next.drain(..).filter(is_due) {
            let call = errand::fetch_directory(errand::dial(&mut transport, address), VERSION, invitation);
            calls.push(async move { (address, call.await) });
        }
        tokio::select! {
            Some(addresses) = lookups.next() => {
                named.extend(addresses.iter().copied());
                next = addresses;
            }
            Some((address, outcome)) = calls.next() => if let Ok((pass, directory)) = outcome {
                let (peer, volunteer, up_seconds) = (pass.peer, invitation_id(pass.volunteer.key), directory.up_seconds);
                if !revoked.contains(&volunteer) && !pass.volunteer.is_stranger() {
                    let is_at_home = directory.addresses.first() == Some(&address);
                    found.push(Found { address, peer, volunteer, up_seconds, is_named: false, is_at_home });
                    let credit = credits.entry(volunteer).or_insert(MAX_PLACES);
                    next.extend(directory.addresses_from(address).filter(|it| !called.contains(it)).take(*credit));
                    *credit -= next.len();
                }
            } else if let Err(ErrandError::Rebuff(Rebuff::Expelled(proof))) = outcome {
                return Some(proof);
            },
            else => break,
        }
        found.iter_mut().for_each(|it| it.is_named = named.contains(&it.address));
    }
    None
}

/// Those that have run longest come first. That is only their own word, so no volunteer has a second before each has one.
pub(crate) fn best(mut found: Vec<Found>) -> Vec<Member> {
    found.sort_by_key(|it| (!it.is_named, Reverse(it.up_seconds), it.address));
    let (mut peers, mut machines) = (HashSet::new(), HashMap::<InvitationId, usize>::new());
    found.retain(|it| (it.is_named || it.is_at_home) && peers.insert(it.peer));
    let turn = |it: Found| (*machines.entry(it.volunteer).and_modify(|count| *count += 1).or_default(), it);
    let mut turns: Vec<_> = found.into_iter().map(turn).filter(|(_, it)| !it.is_named).collect();
    turns.sort_by_key(|(turn, _)| *turn);
    turns
        .into_iter()
        .map(|(_, Found { address, volunteer, .. })| Member { address, volunteer })
        .take(MAX_PLACES)
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steady_peers_come_first_but_no_volunteer_can_take_all_the_places() {
        let found = |port: u16, peer, volunteer, up_seconds| Found {
            address: ([192, 0, 2, 1], port).into(),
            peer: PeerKey([peer; 32]),
            volunteer: InvitationId(volunteer),
            up_seconds,
            is_named: port == 1,
            is_at_home: true,
        };
        let named_twice = [found(1, 1, 1, 50), found(2, 1, 1, 50)];
        let others = [found(3, 3, 3, 10), found(4, 4, 4, 20), found(5, 5, 5, u32::MAX), found(6, 6, 5, u32::MAX)];
        let best = best(named_twice.into_iter().chain(others).collect());
        assert_eq!(best.iter().map(|it| it.address.port()).collect::<Vec<_>>(), [5, 4, 3, 6]);
    }
}

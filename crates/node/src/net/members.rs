//! A peer's ties to the other members: the revocations that it spreads, the passes that it asks for, and what it does
//! when it finds no member that it can talk to.

use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;

use futures::FutureExt;
use libp2p::swarm::ConnectionId;
use rand::seq::IteratorRandom;
use swarmstep_protocol::PeerKey;
use swarmstep_tensor::Hash;
use swarmstep_trust::{MAX_PLACES, Place, Revocation};
use tokio::task::JoinHandle;
use tracing::warn;

use super::frame::Signal;
use super::link::Link;
use super::{NetEvent, Network};
use crate::admission::Directory;
use crate::{JoinError, places};

/// How many peers each question about passes goes to.
const INFORMANTS: usize = 3;
/// A peer that has met members of another version only, when it has been up for this long, gives up. Later it only
/// warns, so that one volunteer's upgrade cannot stop a peer that has long been alone.
const VERSION_VERDICT_SECONDS: std::ops::Range<u32> = 8..60;
/// How often a full disk is tried again.
const SAVE_EVERY_SECONDS: u32 = 10;
/// How often a peer that is alone looks up the host names in its invitation.
const LOOK_EVERY_SECONDS: u32 = 15;
/// And one that has company, since a name may lead to a part of the swarm that all of them have lost.
const LOOK_IN_COMPANY_SECONDS: u32 = 2 * LOOK_EVERY_SECONDS;

#[derive(Default)]
pub(super) struct Members {
    /// Links to expelled peers and to copies. Nothing that they say is heard; they stay a second or two for the proof to get out.
    parting: Vec<Link>,
    saving: Option<JoinHandle<()>>,
    host_names: Vec<Place>,
    /// Where the names led when they were last looked up, and whether a member has answered there.
    named: HashMap<SocketAddr, bool>,
    resolving: Option<JoinHandle<Vec<SocketAddr>>>,
    up_seconds: u32,
    told_to_stop: bool,
}

impl Network {
    /// Where to look again now and then: a name may have moved, or the resolver may have been away.
    pub(crate) fn look_for(&mut self, places: Vec<Place>) {
        self.members.host_names = places.into_iter().filter(|place| place.address().is_none()).collect();
    }

    /// Passes on the revocations that are news, and acts on them.
    pub(super) fn spread_revocations(&mut self) {
        let news = self.admission.take_news();
        for link in self.greeted_links().collect::<Vec<_>>() {
            news.iter().for_each(|revocation| self.sessions.signal(link, Signal::Revocation(*revocation)));
        }
        self.expel();
        self.save_revocations();
        if self.admission.is_revoked() {
            self.give_up(JoinError::Revoked(self.admission.volunteer().name.clone()));
        }
    }

    /// A link's other end has said hello, and summed up the revocations that it knows.
    pub(super) fn compare_revocations(&mut self, link: ConnectionId, theirs: Hash) {
        let ours =
            self.admission.gate(|gate| (gate.summary() != theirs).then(|| gate.revocations().collect::<Vec<_>>()));
        ours.into_iter().flatten().for_each(|revocation| self.sessions.signal(link, Signal::Revocation(revocation)));
        // The revocation may have come between this link's handshake and now.
        self.expel();
    }

    pub(super) fn on_revocation(&mut self, link: ConnectionId, revocation: Revocation) {
        if let Err(error) = self.admission.revoke(revocation) {
            warn!(%link, "closing a connection: {error}");
            self.sessions.close(link);
        }
    }

    pub(super) fn on_who_is(&mut self, link: ConnectionId, peers: &[PeerKey]) {
        let known: Vec<_> =
            self.admission.gate(|gate| peers.iter().filter_map(|peer| gate.pass_of(peer)).cloned().collect());
        known.into_iter().for_each(|pass| self.sessions.signal(link, Signal::Pass(Box::new(pass))));
    }

    pub(super) fn review_members(&mut self) {
        self.members.up_seconds = self.members.up_seconds.saturating_add(1);
        self.members.parting.retain_mut(|link| std::mem::replace(&mut link.age_seconds, 1) == 0);
        self.expel();
        if self.members.up_seconds.is_multiple_of(SAVE_EVERY_SECONDS) {
            self.save_revocations();
        }
        self.look_again();
        self.admission.set_directory(self.directory());
        let unknown = self.admission.questions();
        if !unknown.is_empty() {
            let trusted = self.greeted_links().filter(|id| !self.admission.is_stranger(&self.sessions.links[id].key));
            for link in trusted.sample(&mut rand::rng(), INFORMANTS) {
                self.sessions.signal(link, Signal::WhoIs(unknown.clone()));
            }
        }
        // A name may yet lead to members of this version.
        let looking_seconds = if self.members.host_names.is_empty() { 0 } else { LOOK_EVERY_SECONDS };
        if let Some(theirs) = self.admission.only_other_version()
            && VERSION_VERDICT_SECONDS.contains(&self.members.up_seconds.saturating_sub(looking_seconds))
        {
            self.give_up(JoinError::Version { ours: swarmstep_protocol::VERSION, theirs });
        }
    }

    fn directory(&self) -> Directory {
        // No volunteer has a second place before each has one, or one with many connections would hide all the others.
        // For the same reason strangers come last.
        let (volunteers, mut machines) = (self.admission.all_present(), HashMap::<_, usize>::new());
        let is_stranger =
            |key| self.admission.gate(|gate| gate.pass_of(&key).is_some_and(|it| it.volunteer.is_stranger()));
        let turn = |link: &Link| {
            let address = link.hello?.address.filter(|_| !is_stranger(link.key))?;
            let volunteer = volunteers.get(&link.key).copied();
            let turn = *machines.entry(volunteer).and_modify(|count| *count += 1).or_default();
            Some(((self.admission.is_stranger(&link.key), turn), address))
        };
        let mut turns: Vec<_> = self.sessions.links.values().filter_map(turn).collect();
        turns.sort_by_key(|(turn, _)| *turn);
        let (others, mut seen) = (turns.into_iter().map(|(_, address)| address), HashSet::new());
        let own = self.announced.unwrap_or(Directory::NO_ADDRESS);
        let addresses = std::iter::once(own).chain(others).filter(|address| seen.insert(*address));
        Directory { up_seconds: self.members.up_seconds, addresses: addresses.take(MAX_PLACES).collect() }
    }

    /// A greeting was answered at `address`, which the protocol will now remember by itself.
    pub(super) fn answered_at(&mut self, address: SocketAddr) {
        self.members.named.entry(address).and_modify(|has_answered| *has_answered = true);
    }

    fn look_again(&mut self) {
        let is_alone = self.sessions.is_empty();
        let done = self.members.resolving.take_if(|task| task.is_finished());
        if let Some(addresses) = done.and_then(|task| task.now_or_never()?.ok()) {
            let before = std::mem::take(&mut self.members.named);
            for address in addresses {
                let has_answered = !is_alone && before.get(&address) == Some(&true);
                self.members.named.insert(address, has_answered);
                if !has_answered {
                    self.greet(address);
                }
            }
        }
        let Members { host_names, resolving, up_seconds, .. } = &mut self.members;
        let every = if is_alone { LOOK_EVERY_SECONDS } else { LOOK_IN_COMPANY_SECONDS };
        if !host_names.is_empty() && up_seconds.is_multiple_of(every) {
            let names = host_names.clone();
            *resolving = Some(tokio::spawn(async move { places::resolve(&names).await }));
        }
    }

    /// Only these are known to lead to members.
    pub(super) fn greeted_links(&self) -> impl Iterator<Item = ConnectionId> {
        self.sessions.links.iter().filter(|(_, link)| link.hello.is_some()).map(|(id, _)| *id)
    }

    fn expel(&mut self) {
        for (key, proof) in self.admission.outstaying() {
            let links: Vec<_> = self.sessions.links.extract_if(.., |_, link| link.key == key).collect();
            for (id, link) in links {
                link.peer().inspect(|peer| self.sessions.hang_up(*peer));
                self.porch.learn(&mut self.swarm.behaviour_mut().kademlia, link.libp2p_peer, None);
                let _ = link.send(Signal::Revocation(proof).into());
                self.part_with(id, link);
            }
        }
    }

    /// Lets the last words on a link get out, and then closes it.
    pub(super) fn part_with(&mut self, id: ConnectionId, mut link: Link) {
        self.end_dial(id, None);
        link.age_seconds = 0;
        self.members.parting.push(link);
    }

    fn save_revocations(&mut self) {
        if self.admission.has_unsaved_revocations() && self.members.saving.as_ref().is_none_or(JoinHandle::is_finished)
        {
            let admission = self.admission.clone();
            self.members.saving = Some(tokio::task::spawn_blocking(move || {
                while admission.has_unsaved_revocations() {
                    if let Err(error) = admission.save_revocations() {
                        return warn!("cannot keep a revocation: {error}");
                    }
                }
            }));
        }
    }

    pub(super) fn give_up(&mut self, error: JoinError) {
        if !std::mem::replace(&mut self.members.told_to_stop, true) {
            self.sessions.events.push_back(NetEvent::Barred(error));
        }
    }
}

//! Who gets a connection: the check that lies between encryption and everything else, Kademlia included.

pub(crate) mod callers;
mod directory;
mod doorway;
pub(crate) mod errand;
mod pace;
pub(crate) mod pool;
mod wanted;
mod wire;

use std::collections::{HashMap, HashSet};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use swarmstep_protocol::{Epoch, InvitationId, Passes, PeerKey, Time};
use swarmstep_tensor::Hash;
use swarmstep_trust::door::{self, Answer, Pace, Rebuff};
use swarmstep_trust::{
    Denial, Forged, Gate, Invitation, Pass, Revocation, Run, SignedCharter, Volunteer, VolunteerKey,
};
use tokio::sync::Notify;
use tracing::{info, warn};

pub(crate) use self::directory::Directory;
pub(crate) use self::doorway::Doorway;
use self::pace::PaceMeter;
use self::pool::{Pool, WhenFair};
use self::wanted::Wanted;
use crate::disk::{Dossier, FolderError};
use crate::keys::Identity;
use crate::net::evaluations::Evaluations;
use crate::net::row_digests::RowDigests;
use crate::net::shortages::Shortages;

/// How many newcomers are attended to at once, and how many couriers.
const MAX_ERRANDS: usize = 64;

/// One peer's view of who belongs, shared by its handshakes, its network and its handle.
pub(crate) struct Admission {
    /// See [`door::versions`].
    version: AtomicU32,
    pass: Pass,
    charter: SignedCharter,
    state: Mutex<State>,
    /// Woken by each revocation that is news.
    pub news: Notify,
    /// What members say of their data sets.
    pub row_digests: RowDigests,
    /// And of their held-out losses.
    pub evaluations: Evaluations,
    pub shortages: Shortages,
    /// By the invitation that each shows.
    newcomers: Pool<VolunteerKey>,
    /// By the invitation whose revocation each brings.
    couriers: Pool<VolunteerKey>,
    /// Held while writing, so that an older list never replaces a newer one.
    dossier: Mutex<Dossier>,
}

struct State {
    gate: Gate,
    /// How many open connections each pass has admitted. The gate's own list will not do, since it forgets.
    present: HashMap<(PeerKey, VolunteerKey), usize>,
    /// The keys that were let in with a pass that may vote. They outlast their connections, as their last messages do.
    with_votes: HashMap<PeerKey, VolunteerKey>,
    /// The keys whose passes are not saved, since they have not behaved as peers. A command such as `export` has one for each call.
    callers: HashSet<PeerKey>,
    unannounced: Vec<Revocation>,
    saved_revocations: usize,
    /// Their file could not be read at the start. It must be before it is written.
    has_unread_revocations: bool,
    has_new_passes: bool,
    wanted: Wanted,
    directory: Directory,
    pace: PaceMeter,
    has_met_anybody: bool,
    /// What a member that this peer dialled speaks instead.
    other_version: Option<u32>,
}

/// Counts a connection as open for as long as it lives.
pub(crate) struct Presence(Arc<Admission>, (PeerKey, VolunteerKey));

impl Drop for Presence {
    fn drop(&mut self) {
        let present = &mut self.0.state().present;
        if let Some(count @ 2..) = present.remove(&self.1) {
            present.insert(self.1, count - 1);
        }
    }
}

/// How a list of voters names an invitation.
pub fn invitation_id(key: VolunteerKey) -> InvitationId {
    InvitationId(Hash(key.0).prefix())
}

impl Passes for Admission {
    fn own(&self) -> Vec<u8> {
        postcard::to_stdvec(&self.pass).expect("plain data always encodes")
    }

    fn invitation(&self, peer: &PeerKey, pass: &[u8]) -> Option<InvitationId> {
        let pass: Pass = postcard::from_bytes(pass).ok()?;
        let is_good = pass.peer == *peer && pass.volunteer.may_vote() && pass.is_genuine(&self.charter.run());
        Some(invitation_id(pass.volunteer.key)).filter(|&id| is_good && !self.knows_revoked(id))
    }

    fn member(&self, peer: &PeerKey, pass: &[u8]) -> Option<InvitationId> {
        let pass: Pass = postcard::from_bytes(pass).ok()?;
        self.judge(peer, &pass)
            .ok()
            .filter(|()| self.too_early(&pass).is_none())
            .map(|()| invitation_id(pass.volunteer.key))
    }

    fn admitted_with(&self, peer: &PeerKey) -> Option<InvitationId> {
        self.present_with(peer).map(invitation_id)
    }

    fn admitted_with_vote(&self, peer: &PeerKey) -> bool {
        let state = self.state();
        state.with_votes.get(peer).is_some_and(|volunteer| state.gate.revocation_of(volunteer).is_none())
    }

    fn knows_revoked(&self, invitation: InvitationId) -> bool {
        self.gate(|gate| gate.revocations().any(|revocation| invitation_id(revocation.volunteer) == invitation))
    }
}

impl Admission {
    /// Takes up what `dossier` holds from earlier lives. Nothing is written yet.
    pub(crate) fn new(
        version: u32,
        identity: &Identity,
        invitation: &Invitation,
        charter: SignedCharter,
        dossier: Dossier,
    ) -> Arc<Self> {
        let (pass, mut gate) = (invitation.pass(identity.key(), identity), Gate::new(charter.run()));
        let stored = dossier.try_revocations();
        let has_unread_revocations = stored.is_err();
        stored.into_iter().flatten().for_each(|revocation| _ = gate.revoke(revocation));
        dossier.passes().into_iter().chain([pass.clone()]).for_each(|pass| gate.remember(pass));
        let saved_revocations = gate.revocations().len();
        let state = State {
            saved_revocations,
            has_unread_revocations,
            has_new_passes: true,
            gate,
            present: HashMap::new(),
            with_votes: HashMap::new(),
            callers: HashSet::new(),
            unannounced: Vec::new(),
            wanted: Wanted::default(),
            directory: Directory::default(),
            pace: PaceMeter::default(),
            has_met_anybody: false,
            other_version: None,
        };
        Arc::new(Self {
            version: version.into(),
            pass,
            charter,
            state: state.into(),
            news: Notify::new(),
            row_digests: RowDigests::default(),
            evaluations: Evaluations::default(),
            shortages: Shortages::default(),
            newcomers: Pool::new(MAX_ERRANDS, WhenFair::Refuse),
            couriers: Pool::new(MAX_ERRANDS, WhenFair::Refuse),
            dossier: dossier.into(),
        })
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics while it holds this")
    }

    pub(crate) fn run(&self) -> Run {
        self.charter.run()
    }

    /// Whether the run is open and this is the pass of a stranger, whose word counts for nothing.
    pub(crate) fn is_strangers(&self, pass: &Pass) -> bool {
        self.charter.charter().is_open() && !pass.volunteer.may_vote()
    }

    /// The same for a peer that has been let in.
    pub(crate) fn is_stranger(&self, peer: &PeerKey) -> bool {
        self.charter.charter().is_open() && !self.admitted_with_vote(peer)
    }

    /// Reads the gate.
    pub(crate) fn gate<T>(&self, read: impl FnOnce(&Gate) -> T) -> T {
        read(&self.state().gate)
    }

    pub(crate) fn pass(&self) -> &Pass {
        &self.pass
    }

    /// Whose peer this is.
    pub(crate) fn volunteer(&self) -> &Volunteer {
        &self.pass.volunteer
    }

    fn directory(&self) -> Directory {
        self.state().directory.clone()
    }

    pub(crate) fn set_directory(&self, directory: Directory) {
        self.state().directory = directory;
    }

    fn judge(&self, peer: &PeerKey, pass: &Pass) -> Result<(), Denial> {
        self.state().gate.judge(peer, pass)
    }

    /// The newest anchor is of this epoch.
    pub(crate) fn reach(&self, now: Time, epoch: Epoch) {
        self.state().pace.note(now, epoch);
    }

    /// How far the run has got, if that is not far enough for another peer's pass to count.
    fn too_early(&self, pass: &Pass) -> Option<Pace> {
        Some(self.state().pace.read()).filter(|pace| pace.epoch < pass.volunteer.first_epoch() && *pass != self.pass)
    }

    /// Lets in the bearer of a pass that has been judged.
    fn enter(self: &Arc<Self>, pass: Pass) -> Presence {
        let (mut state, bearer) = (self.state(), (pass.peer, pass.volunteer.key));
        *state.present.entry(bearer).or_default() += 1;
        state.has_met_anybody |= pass.peer != self.pass.peer;
        if state.gate.pass_of(&pass.peer).is_none() && !state.wanted.contains(&pass.peer) {
            state.callers.insert(pass.peer);
        }
        state.wanted.found(&pass.peer);
        state.has_new_passes |= state.gate.pass_of(&pass.peer) != Some(&pass);
        state.with_votes.extend(pass.volunteer.may_vote().then_some(bearer));
        state.gate.remember(pass);
        let State { callers, gate, present, with_votes, .. } = &mut *state;
        if with_votes.len() > swarmstep_trust::MAX_ACQUAINTANCES {
            with_votes.retain(|&peer, &mut volunteer| present.contains_key(&(peer, volunteer)));
        }
        if callers.len() > 2 * swarmstep_trust::MAX_ACQUAINTANCES {
            callers.retain(|caller| gate.pass_of(caller).is_some());
        }
        Presence(self.clone(), bearer)
    }

    /// Acts on the answer to this peer's own knock.
    fn on_answer(self: &Arc<Self>, listener: &PeerKey, version: u32, answer: Answer) -> Result<Presence, Rebuff> {
        let accepted = answer.accept(&self.state().gate, listener, &self.volunteer().key);
        match accepted {
            Ok(pass) if self.too_early(&pass).is_some() => Err(Rebuff::Stranger),
            Ok(pass) if door::agree(self.version(), version).is_ok() => Ok(self.enter(pass)),
            Ok(Pass { volunteer: Volunteer { name, .. }, .. }) => {
                let [ours, version] = [self.version(), version].map(|word| *door::range_of(word).end());
                if self.state().other_version.replace(version) != Some(version) {
                    warn!(
                        "{name}'s peer speaks version {version} of the protocol, and this one {ours}: the older must be upgraded"
                    );
                }
                Err(Rebuff::Version(version))
            }
            Err(rebuff) => {
                if let Rebuff::Expelled(proof) = rebuff {
                    let _ = self.revoke(proof);
                }
                Err(rebuff)
            }
        }
    }

    fn version(&self) -> u32 {
        self.version.load(Relaxed)
    }

    /// The run requires this version from now on. An older peer is turned away, and so told, since it could not read why.
    pub(crate) fn require(&self, version: u32) {
        let (oldest, newest) = door::range_of(self.version()).into_inner();
        self.version.store(door::versions(oldest.max(version), newest), Relaxed);
    }

    /// Whether every peer that is let in speaks this version.
    pub(crate) fn requires(&self, version: u32) -> bool {
        *door::range_of(self.version()).start() >= version
    }

    /// The version that members speak, if none has been met that speaks this peer's.
    pub(crate) fn only_other_version(&self) -> Option<u32> {
        let state = self.state();
        state.other_version.filter(|_| !state.has_met_anybody)
    }

    pub(crate) fn revoke(&self, revocation: Revocation) -> Result<(), Forged> {
        let mut state = self.state();
        if state.gate.revoke(revocation)? {
            info!(volunteer = ?revocation.volunteer, "the organiser has revoked an invitation");
            state.unannounced.push(revocation);
            self.news.notify_one();
        }
        Ok(())
    }

    /// The revocations that have been news since the last call.
    pub(crate) fn take_news(&self) -> Vec<Revocation> {
        std::mem::take(&mut self.state().unannounced)
    }

    /// Whether this peer's own invitation is revoked.
    pub(crate) fn is_revoked(&self) -> bool {
        self.gate(|gate| gate.revocation_of(&self.volunteer().key).is_some())
    }

    /// The peers that were let in and have since been revoked, each with the proof.
    pub(crate) fn outstaying(&self) -> Vec<(PeerKey, Revocation)> {
        let State { present, gate, .. } = &*self.state();
        present.keys().filter_map(|(peer, volunteer)| Some((*peer, gate.revocation_of(volunteer)?))).collect()
    }

    /// The invitation by which a peer that is connected was let in.
    pub(crate) fn present_with(&self, peer: &PeerKey) -> Option<VolunteerKey> {
        self.state().present.keys().find(|(present, _)| present == peer).map(|(_, volunteer)| *volunteer)
    }

    /// The same for all that are connected.
    pub(crate) fn all_present(&self) -> HashMap<PeerKey, VolunteerKey> {
        self.state().present.keys().copied().collect()
    }

    /// Has the pass of a key kept, since that is a machine's which takes part in the run.
    pub(crate) fn take_for_machine(&self, peer: &PeerKey) {
        let mut state = self.state();
        state.has_new_passes |= state.callers.remove(peer);
    }

    /// Whose peer that is. If it is unknown, other peers will be asked.
    pub(crate) fn volunteer_of(&self, peer: &PeerKey) -> Option<Volunteer> {
        let mut state = self.state();
        state.has_new_passes |= state.callers.remove(peer);
        let known = state.gate.pass_of(peer).map(|pass| pass.volunteer.clone());
        if known.is_none() {
            state.wanted.insert(*peer);
        }
        known
    }

    /// Call each second. Gives the keys to ask about now, if any.
    pub(crate) fn questions(&self) -> Vec<PeerKey> {
        self.state().wanted.pass_second()
    }

    /// Takes a pass that somebody was asked for.
    pub(crate) fn hear_of(&self, pass: Pass) {
        let (mut state, peer) = (self.state(), pass.peer);
        if state.wanted.contains(&peer) && state.gate.hear_of(pass) {
            state.wanted.found(&peer);
            state.has_new_passes = true;
        }
    }

    /// Whether it has learned of a peer since the last call.
    pub(crate) fn take_has_new_passes(&self) -> bool {
        std::mem::take(&mut self.state().has_new_passes)
    }

    pub(crate) fn has_unsaved_revocations(&self) -> bool {
        let state = self.state();
        state.gate.revocations().len() > state.saved_revocations || state.has_unread_revocations
    }

    /// Blocks until every revocation known so far is synced.
    pub(crate) fn save_revocations(&self) -> Result<(), FolderError> {
        let dossier = self.dossier.lock().expect("nothing panics while it holds this");
        if self.state().has_unread_revocations {
            dossier.try_revocations()?.into_iter().for_each(|revocation| _ = self.revoke(revocation));
            self.state().has_unread_revocations = false;
        }
        if self.has_unsaved_revocations() {
            let revocations: Vec<_> = self.gate(|gate| gate.revocations().collect());
            dossier.write_revocations(&revocations)?;
            self.state().saved_revocations = revocations.len();
        }
        Ok(())
    }

    /// Blocks until all that a later life should know is synced.
    pub(crate) fn save(&self) -> Result<(), FolderError> {
        self.save_revocations()?;
        self.save_passes()
    }

    pub(crate) fn save_passes(&self) -> Result<(), FolderError> {
        let passes = {
            let State { gate, callers, .. } = &*self.state();
            Vec::from_iter(gate.passes().filter(|pass| !callers.contains(&pass.peer)).cloned())
        };
        self.dossier.lock().expect("nothing panics while it holds this").write_passes(&passes)
    }
}

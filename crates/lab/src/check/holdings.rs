//! Follows what each peer really has: a state in memory, states on its disk, and a vote file. What a group of peers
//! lacks is worked out from this, and never from what they say that they wait for.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use super::Excuse;
use super::backing::MAX_GIVEN_UP;
use super::quorums::{Quorums, quorum};
use super::writes::Writes;
use crate::record::{Anchored, Digest, Entry, Exit, History, Keys, Line, Name, Stewardship};
use crate::scenario::Deed;

/// Voters who quit must hand over if nothing else has gone wrong for so long before and after the last anchor.
const UNTROUBLED_S: f64 = 20.0;

#[derive(Clone, Default)]
pub(super) struct Holding {
    /// How it went offline, unless it is online.
    pub exit: Option<Exit>,
    /// What its process last applied or caught up to.
    pub at: Option<Digest>,
    stored: BTreeSet<Digest>,
    journaled: Option<Digest>,
    pub vote_file: Option<u64>,
    /// Whether its process has been backed by a quorum at some time.
    has_had_quorum: bool,
    /// Whether it has restarted without a token, and has since neither been backed among three voters nor been given an order.
    is_unvouched: bool,
    /// Whether it has been the only voter, or the steward of two, since there were last three.
    could_go_on_alone: bool,
    /// Whether its disk is full or hangs.
    pub is_full: bool,
    writes: Writes,
    is_undialable: bool,
    /// Nobody takes a history from a stranger, so what it has counts for nothing.
    pub is_stranger: bool,
    /// Whether it was online from the newest anchor until a handover was due.
    has_stayed: bool,
    /// How many partitions it is in.
    cuts: usize,
    /// The time whose anchors its disk has lost, by being put back.
    forgot_s: Option<RangeInclusive<f64>>,
}

impl Holding {
    pub fn is_online(&self) -> bool {
        self.exit.is_none()
    }

    pub fn is_running(&self) -> bool {
        self.is_online() && self.at.is_some()
    }

    fn awaits_claim(&self) -> bool {
        self.could_go_on_alone && self.is_unvouched
    }

    /// Whether the organiser, who is in no partition, can hand it an order.
    fn can_be_ordered(&self, is_only_peer: bool) -> bool {
        self.is_online() && self.cuts == 0 && (!self.is_undialable || is_only_peer)
    }

    /// The seals whose states it has, on its disk or in memory.
    pub fn states(&self) -> impl Iterator<Item = Digest> {
        self.on_disk().chain(self.at)
    }

    pub fn on_disk(&self) -> impl Iterator<Item = Digest> {
        self.stored.iter().copied().chain(self.journaled)
    }
}

pub(super) struct Holdings<'a> {
    history: &'a History<'a>,
    pub peers: BTreeMap<&'a Name, Holding>,
    /// The anchor with the highest era and number so far, and the one before it in that era.
    newest: Option<(&'a Anchored, Option<&'a Anchored>)>,
    newest_at_s: f64,
    /// The newest head of this era that the next anchor's head descended from.
    backed: Option<Digest>,
    /// When there were starts and faults, other than quits.
    troubles_s: Vec<f64>,
    /// The last anchor before an order, for as long as no peer that the organiser could dial has been online since.
    overruled: Option<&'a Anchored>,
    /// Whether there have ever been three voters, or an order.
    has_had_three: bool,
    keys: Keys<'a>,
    t: f64,
}

impl<'a> Holdings<'a> {
    pub fn new(history: &'a History<'a>) -> Self {
        let (peers, newest, overruled, keys) = Default::default();
        Self {
            history,
            peers,
            newest,
            newest_at_s: f64::MIN,
            backed: None,
            troubles_s: Vec::new(),
            overruled,
            has_had_three: false,
            keys,
            t: f64::MIN,
        }
    }

    pub fn follow(&mut self, line: &'a Line) {
        self.t = line.t;
        self.keys.follow(line);
        match &line.entry {
            Entry::Anchored(anchor)
                if self.newest().is_none_or(|it| (it.era, it.number) < (anchor.era, anchor.number)) =>
            {
                let can_dial = |peer: &Holding| peer.can_be_ordered(self.peers.len() == 1);
                let is_undelivered = line.peer.is_none() && !self.peers.values().any(can_dial);
                self.overruled = self.overruled.or(self.newest()).filter(|_| is_undelivered);
                let last = self.newest().filter(|last| last.era == anchor.era);
                let kept = |last: &Anchored| Some(last.head).filter(|head| self.history.descends(anchor.head, *head));
                self.backed = last.and_then(|last| kept(last).or(self.backed));
                self.newest = Some((anchor, last));
                self.newest_at_s = line.t;
                self.has_had_three |= anchor.voters.len() >= 3 || line.peer.is_none();
                self.peers.values_mut().for_each(|peer| peer.has_stayed = peer.is_online());
                let is_only_peer = self.peers.len() == 1;
                for (name, peer) in &mut self.peers {
                    peer.is_unvouched &= !(line.peer.is_none() && peer.can_be_ordered(is_only_peer));
                    // One that votes alone and is backed has had its token.
                    peer.is_unvouched &=
                        !(peer.could_go_on_alone && peer.has_had_quorum && anchor.signers.contains(name));
                    let is_of_few = anchor.voters.len() < 3 && anchor.voters.iter().any(|voter| voter.0 == **name);
                    let is_enough = anchor.voters.len() == 1 || self.history.steward() == Some(name);
                    peer.could_go_on_alone =
                        is_of_few && (peer.could_go_on_alone || is_enough || anchor.signers == [(*name).clone()]);
                }
            }
            Entry::Warranted(warrant) => {
                let is_only_peer = self.peers.len() == 1;
                for (name, peer) in &mut self.peers {
                    peer.is_unvouched &= !(warrant.signers.contains(name) && peer.can_be_ordered(is_only_peer));
                }
            }
            Entry::Doing { .. } | Entry::Offered(_) | Entry::Usage(_) => return,
            _ => {}
        }
        if is_trouble(&line.entry) {
            self.troubles_s.push(line.t);
        }
        let Some(name) = &line.peer else { return };
        let (is_only_peer, are_three) = (self.peers.len() == 1, self.newest().is_some_and(|it| it.voters.len() >= 3));
        let peer = self.peers.entry(name).or_insert_with(|| Holding { exit: Some(Exit::End), ..Holding::default() });
        peer.is_unvouched = match line.entry {
            // Its machine keeps a token only while the voters are few, and may not have heard that they are so again.
            Entry::Online if matches!(peer.exit, Some(Exit::Quit | Exit::Kill | Exit::Corrupt | Exit::Tear)) => {
                peer.is_unvouched || self.has_had_three
            }
            Entry::Online => peer.is_unvouched || !matches!(peer.exit, Some(Exit::Sleep | Exit::End)),
            Entry::Applied { backed, .. } | Entry::CaughtUp { backed, .. } | Entry::Backed { on: backed } => {
                peer.is_unvouched && !(backed && are_three)
            }
            _ => peer.is_unvouched,
        };
        peer.has_had_quorum = match line.entry {
            Entry::Online => peer.has_had_quorum && peer.exit == Some(Exit::Sleep),
            Entry::Applied { backed, .. } | Entry::CaughtUp { backed, .. } | Entry::Backed { on: backed } => {
                peer.has_had_quorum || backed
            }
            _ => peer.has_had_quorum,
        };
        match line.entry {
            Entry::Online if peer.exit == Some(Exit::Sleep) => peer.exit = None,
            // No line says that a journal is deleted, so it counts again only once the peer has read it back.
            Entry::Online => (peer.exit, peer.at, peer.journaled) = (None, None, None),
            Entry::Offline { how } => {
                peer.has_stayed &= line.t - self.newest_at_s > UNTROUBLED_S;
                (peer.exit, peer.at) = (Some(how), peer.at.filter(|_| how == Exit::Sleep));
                if how.harms_disk() {
                    (peer.stored, peer.journaled, peer.vote_file) = Default::default();
                }
            }
            Entry::Restored { age_s } => peer.forgot_s = Some(line.t - age_s..=line.t),
            Entry::StatesSwapped => (peer.stored, peer.journaled) = Default::default(),
            Entry::Applied { seal, .. } | Entry::CaughtUp { seal, .. } => {
                peer.at = peer.exit.is_none_or(|how| how == Exit::Sleep).then_some(seal);
            }
            Entry::Stored { epoch, state } => peer.stored.extend(self.history.checkpoint(epoch, state)),
            Entry::Dropped { epoch, state } => {
                peer.stored.retain(|seal| Some(*seal) != self.history.checkpoint(epoch, state));
            }
            Entry::Journaled { seal, .. } => peer.journaled = Some(seal),
            Entry::VoteFile { id } => peer.vote_file = Some(id),
            _ if peer.writes.follow(&line.entry) => peer.is_full = peer.writes.are_blocked(),
            Entry::Cut { .. } => peer.cuts += 1,
            Entry::Healed { .. } => peer.cuts = peer.cuts.saturating_sub(1),
            Entry::Stranger => peer.is_stranger = true,
            Entry::Link { reachable, .. } => peer.is_undialable = !reachable,
            _ => {}
        }
        self.overruled.take_if(|_| peer.can_be_ordered(is_only_peer));
    }

    pub fn newest(&self) -> Option<&'a Anchored> {
        self.newest.map(|(newest, _)| newest)
    }

    /// The era of the last rollback, but for one that could reach nobody.
    pub fn delivered_rollback(&self) -> u64 {
        self.overruled.or(self.newest()).map_or(0, |anchor| anchor.rollback)
    }

    /// Whether a swarm may go on from a seal.
    pub fn is_admissible(&self, seal: Digest) -> bool {
        self.newest().is_none_or(|newest| self.history.descends(seal, newest.floor))
            && !self.history.is_undone(seal, self.t)
    }

    /// Whether these peers have no state that the swarm may go on from. An order that could reach nobody changes nothing.
    pub fn lack_state(&self, peers: &[&Name]) -> bool {
        match self.overruled {
            Some(overruled) => {
                !self.all_states(peers).into_iter().any(|seal| self.history.descends(seal, overruled.floor))
            }
            None => self.best_epoch(peers).is_none(),
        }
    }

    /// Whether these peers may not go on from what they have, however long they wait: their best state is too far short of
    /// the backed seal, or lacks it while the disks of all who can be dialled hang.
    pub fn lack_backed(&self, peers: &[&Name]) -> bool {
        let Some((newest, backed)) = self.newest().zip(self.backed) else { return false };
        let states = self.states(peers);
        let is_near = |seal: &Digest| self.history.closed(*seal) + MAX_GIVEN_UP >= self.history.closed(backed);
        let has_it = |seal: &Digest| self.history.descends(*seal, backed) || self.history.descends(*seal, newest.head);
        let dialable = Vec::from_iter(peers.iter().map(|name| &self.peers[name]).filter(|peer| !peer.is_undialable));
        let all_hang = !dialable.is_empty() && dialable.iter().all(|peer| peer.writes.hang());
        !states.iter().any(is_near) || all_hang && !states.iter().any(has_it)
    }

    /// Whether these peers cannot make the next anchor. The newest may be known only to its leader, so its own voters
    /// may be needed again. If all their disks are from before it, they cannot follow on from it.
    pub fn lack_quorum(&self, peers: &[&Name]) -> bool {
        self.unmet_anchors(peers).next().is_some()
    }

    /// The anchors whose voters these peers need, and do not have.
    fn unmet_anchors(&self, peers: &[&Name]) -> impl Iterator<Item = &'a Anchored> {
        let (newest, before) = self.newest.unzip();
        let needed = if self.overruled.is_some() { [self.overruled, None] } else { [newest, before.flatten()] };
        let all_forgot = self.overruled.is_none() && peers.iter().all(|name| self.has_forgotten(name));
        needed.into_iter().flatten().filter(move |anchor| all_forgot || !self.can_vote(peers, anchor))
    }

    fn has_forgotten(&self, name: &Name) -> bool {
        self.peers[name].forgot_s.as_ref().is_some_and(|it| it.contains(&self.newest_at_s))
    }

    fn has_lost_votes(&self, listed @ (name, id): &(Name, u64)) -> bool {
        !self.keys.is_alive(listed)
            || self.peers[name].vote_file.is_some_and(|own| own != *id)
            || self.has_forgotten(name)
    }

    /// Why these peers save nothing, if they lack a quorum. Only voters who have gone without a word prove that they must not.
    pub fn why_no_saving(&self, peers: &[&Name]) -> Excuse {
        self.why_no_quorum(peers, |_| Excuse::VotersAway)
    }

    /// Why they give no first answer, if they lack a quorum. That needs fewer voters: those who meet every quorum know
    /// all that is saved, and with one to spare they know it though one is on an old disk.
    pub fn why_no_answer(&self, peers: &[&Name]) -> Excuse {
        self.why_no_quorum(peers, |anchor| {
            let mut sound = self.present_voters(peers, anchor);
            sound.retain(|name, has_file| *has_file && !self.has_forgotten(name));
            let quorums = Quorums::after(anchor, self.history, &self.keys, self.t);
            let is_spare = |old: &&Name| quorums.are_blocked_by(|name| name != *old && sound.contains_key(name));
            if !sound.is_empty() && sound.keys().all(is_spare) { Excuse::EnoughToConfirm } else { Excuse::NoQuorum }
        })
    }

    /// `if_vanished` judges an anchor that needs voters who have gone without a word: the rest are no quorum, or only they
    /// can remember what a quorum has decided. A proof for one anchor is enough.
    fn why_no_quorum(&self, peers: &[&Name], if_vanished: impl Fn(&'a Anchored) -> Excuse) -> Excuse {
        let why = |anchor: &'a Anchored| {
            let voters = anchor.voters.iter().map(|(name, _)| name);
            let (here, away): (Vec<_>, Vec<_>) = voters.partition(|name| peers.contains(name));
            let has_quit = |name: &&&Name| self.peers.get(**name).is_some_and(|peer| peer.exit == Some(Exit::Quit));
            let (needed, vanished) = (quorum(anchor.voters.len()), away.iter().filter(|it| !has_quit(it)).count());
            let lost =
                anchor.voters.iter().filter(|voter| here.contains(&&voter.0) && self.has_lost_votes(voter)).count();
            if anchor.voters.len() - vanished < needed || vanished > 0 && vanished + lost >= needed {
                if_vanished(anchor)
            } else if here.len() < needed {
                Excuse::VotersQuit
            } else if matches!(&anchor.stewardship, Stewardship::Pinned(steward) if away.contains(&steward)) {
                Excuse::StewardAway
            } else if here.iter().any(|name| self.peers[name].awaits_claim()) {
                Excuse::AwaitsClaim
            } else if here.iter().any(|name| self.peers[name].is_full) {
                Excuse::VotersCannotWrite
            } else {
                Excuse::VotesLost
            }
        };
        let reasons = self.unmet_anchors(peers).map(why);
        // A voter whose disk has only just got room is there already.
        reasons.min_by_key(|excuse| excuse.known_issue().is_some()).unwrap_or(Excuse::VotersCannotWrite)
    }

    /// The voters among these peers that have had no quorum since their start, if two of them could have made an anchor with
    /// those who are absent or have lost their files. An old disk goes by the voters of its own time.
    pub fn restarted_voters_in_doubt(&self, peers: &[&Name]) -> Vec<&'a Name> {
        let forgotten = peers.iter().filter_map(|name| self.peers[name].forgot_s.as_ref());
        let old = forgotten.filter(|it| it.contains(&self.newest_at_s));
        let old = old.flat_map(|it| self.history.anchors(f64::MIN..=*it.start()).iter().rev().take(2)).map(|it| it.1);
        let recent = self.newest.into_iter().flat_map(|(newest, before)| before.into_iter().chain([newest]));
        let in_doubt = |anchor: &'a Anchored| {
            let present = self.present_voters(peers, anchor);
            let remembers = |name: &Name| present.get(name) == Some(&true);
            let restarted = present.keys().copied().filter(|name| remembers(name) && !self.peers[name].has_had_quorum);
            let restarted = Vec::from_iter(restarted);
            let quorums = Quorums::after(anchor, self.history, &self.keys, self.t).with_steward_if(|_| true);
            let hide = |a: &Name, b: &Name| quorums.suffice(|name| !remembers(name) || name == a || name == b);
            let could_hide = restarted.iter().any(|a| restarted.iter().any(|b| hide(a, b)));
            (could_hide && present.len() < anchor.voters.len() && self.can_vote(peers, anchor)).then_some(restarted)
        };
        recent.chain(old).filter_map(in_doubt).flatten().collect()
    }

    /// The newest anchor's voters that are not among these peers, and have left in good order or lost their keys. Beside
    /// a pinned steward those who leave keep their places, or the steward's old disk could save with others.
    pub fn unreplaced_voters(&self, peers: &[&Name]) -> Vec<&'a Name> {
        let keeps_place = |name: &Name| {
            self.newest().is_some_and(|it| matches!(&it.stewardship, Stewardship::Pinned(steward) if steward != name))
        };
        let has_quit = |name| {
            let exit = self.peers.get(name).and_then(|it| it.exit);
            !peers.contains(&name) && exit == Some(Exit::Quit) && !keeps_place(name)
        };
        let voters = self.newest().into_iter().flat_map(|anchor| &anchor.voters);
        voters.filter(|voter| has_quit(&voter.0) || !self.keys.is_alive(voter)).map(|(name, _)| name).collect()
    }

    /// Whether the voters who are gone had only to hand over to these peers: three of these are voters, and when the anchors
    /// ended nothing went wrong but that others quit.
    pub fn was_owed_a_handover(&self, peers: &[&Name]) -> bool {
        let Some(newest) = self.newest().filter(|newest| newest.number > 0) else { return false };
        let stayed = newest.voters.iter().filter(|voter| peers.contains(&&voter.0) && self.keys.is_alive(voter));
        let stayed = stayed.filter(|(name, _)| self.peers[name].has_stayed);
        let is_sound = |peer: &Holding| peer.cuts == 0 && !peer.is_full;
        stayed.count() >= 3
            && !self.unreplaced_voters(peers).is_empty()
            && self.peers.values().all(is_sound)
            && self.troubles_s.iter().all(|at_s| (at_s - self.newest_at_s).abs() > UNTROUBLED_S)
    }

    /// Whether only a full disk may be keeping this peer from voting.
    pub fn is_full_voter(&self, name: &Name) -> bool {
        let mut anchors = self.newest.into_iter().flat_map(|(newest, before)| before.into_iter().chain([newest]));
        self.peers.get(name).is_some_and(|peer| peer.is_full)
            && anchors.any(|anchor| anchor.voters.iter().any(|(voter, _)| voter == name))
    }

    /// An anchor takes a quorum with the vote files that are listed, or those who count as one, or everybody if those
    /// who have lost their files are neither a quorum in number nor blocking.
    fn can_vote(&self, peers: &[&Name], anchor: &'a Anchored) -> bool {
        let present = self.present_voters(peers, anchor);
        let remembers = |name: &Name| present.get(name) == Some(&true);
        let quorums = Quorums::after(anchor, self.history, &self.keys, self.t);
        // A steward that has had no quorum since its start may be on an old disk, and it names three voters or more.
        let trusted = peers.iter().filter(|name| self.peers.get(*name).is_none_or(|peer| !peer.is_stranger)).count();
        let can_sign = |steward: &Name| self.peers[steward].has_had_quorum && trusted >= 3;
        let forgetful = present.values().filter(|&&remembers| !remembers).count();
        let may_all_vote = forgetful < quorum(anchor.voters.len()) && !quorums.are_blocked_by(|name| !remembers(name));
        (present.len() == anchor.voters.len() && may_all_vote) || quorums.with_steward_if(can_sign).suffice(remembers)
    }

    /// An anchor's voters that are among these peers, can write and await no claim, and whether each has the vote file that is listed.
    fn present_voters(&self, peers: &[&Name], anchor: &'a Anchored) -> BTreeMap<&'a Name, bool> {
        let has_file = |listed @ (name, id): &'a (Name, u64)| {
            let is_here = peers.contains(&name) && self.keys.is_alive(listed);
            let voter = self.peers.get(name).filter(|voter| !voter.is_full && !voter.awaits_claim() && is_here)?;
            // One that has room and has not said which file it has is not thereby absent.
            Some((name, voter.vote_file.is_none_or(|own| own == *id)))
        };
        anchor.voters.iter().filter_map(has_file).collect()
    }

    /// The fewest updates that lead from one of a peer's `own` states, or the initial one, to the best that these donors have.
    pub fn missed_updates(&self, own: &[Digest], donors: &[&Name]) -> Option<usize> {
        let closed = |seal: &Digest| self.history.closed(*seal);
        let best = self.states(donors).into_iter().max_by_key(closed)?;
        let own = own.iter().copied().chain(self.history.start().map(|start| start.seal));
        let own = own.filter(|own| self.history.descends(best, *own));
        own.map(|own| closed(&best).saturating_sub(closed(&own))).min()
    }

    /// The highest epoch that these peers could go on from.
    fn best_epoch(&self, peers: &[&Name]) -> Option<u64> {
        self.states(peers).into_iter().filter_map(|seal| Some(self.history.seal(seal)?.sealed.epoch)).max()
    }

    /// The states that these peers could go on from.
    fn states(&self, peers: &[&Name]) -> Vec<Digest> {
        self.all_states(peers).into_iter().filter(|seal| self.is_admissible(*seal)).collect()
    }

    /// Everybody has the initial one. Nothing can be read from a disk that hangs.
    fn all_states(&self, peers: &[&Name]) -> Vec<Digest> {
        let states = peers
            .iter()
            .filter_map(|name| self.peers.get(name).filter(|peer| !peer.is_stranger))
            .flat_map(|peer| peer.on_disk().filter(|_| !peer.writes.hang()).chain(peer.at));
        states.chain(self.history.start().map(|start| start.seal)).collect()
    }
}

fn is_trouble(entry: &Entry) -> bool {
    match entry {
        Entry::Offline { how } => *how != Exit::Quit,
        Entry::Disturbed { deed, .. } => *deed != Deed::Quit,
        Entry::Online | Entry::Cut { .. } | Entry::Healed { .. } => true,
        _ => Writes::default().follow(entry),
    }
}

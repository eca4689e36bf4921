//! Checks that peers who can reach each other are in step, and on one history, after a minute of calm (promise 4),
//! that none waits without cause, and that they go on saving if they have a quorum (promise 5).

use std::collections::{BTreeMap, HashMap, HashSet};

use super::Promise::{CatchingUp, Checkpoints};
use super::circles::{Circle, Circles};
use super::holdings::Holdings;
use super::writes::{Marks, Writes};
use super::{Excuse, Findings, Forks, Saves};
use crate::record::{Digest, Entry, Exit, History, Line, Name, Wait};
use crate::scenario::{Activity, Deed};

/// After this long without churn, every awake and connected peer is within one epoch of the newest.
pub const CALM_S: f64 = 60.0;
/// A peer with a full disk follows the seals in private. Once it has room, it has this long to write its mark and say so.
const FIND_ROOM_S: f64 = 10.0;
/// How long it may take from the end of a wait to the first answer: a round, an anchor and a skip.
const FIRST_ANSWER_S: f64 = 10.0;
/// A quorum in which two snapshots could hide a save waits this long for the absent voters.
const ABSENT_VOTERS_S: f64 = 300.0;
/// A guest that has caught up later than this before a seal may be too late for that seal's roster.
const CHECK_IN_S: f64 = 3.0;
/// A checkpoint must be saved if its epoch began this long after the last churn. Earlier rosters may lack a newcomer.
const ROSTERED_S: f64 = CALM_S / 2.0;
/// It takes so many peers to save a checkpoint.
const COPIES: usize = 3;
/// Peers are compared whenever a new seal is taken, and at least this often.
const COMPARE_EVERY_S: f64 = 1.0;

#[derive(Default)]
struct Peer {
    exit: Option<Exit>,
    /// What this process last applied or caught up to.
    at: Option<(u64, Digest)>,
    /// Whether its disk has ever seen the swarm, and so knows more addresses than the invitation's.
    has_joined: bool,
    down_mbit: Option<f64>,
    up_mbit: Option<f64>,
    /// Whether this process is more than an epoch behind the newest that it knows of.
    is_catching_up: bool,
    /// The states that it had when it last began to catch up.
    caught_up_from: Vec<Digest>,
    /// Infinite while its disk takes no new file.
    disk_full_until_s: Option<f64>,
    writes: Writes,
    /// A peer that cannot write its mark may not say where it is.
    marks: Marks,
    link_changed_at_s: Option<f64>,
    /// When it left that branch to wait for a state, if it has.
    left_at_s: Option<f64>,
    /// What this process says that it waits for.
    wait: Option<Wait>,
    /// When its swarm last went on, or a voter's disk got room, after a wait that had a cause.
    resumed_at_s: Option<f64>,
    /// What it has stopped waiting for, and when, until its next answer.
    waited: Option<(Wait, f64)>,
    /// When it first said that it has caught up and waits for a seat, until its next answer.
    guest_since_s: Option<f64>,
    /// The last anchor until which its wait had a cause.
    had_cause_at_s: Option<f64>,
    /// Since when this process has said that it waits for those who are away, with no sleep and no want of a quorum between.
    awaits_voters_since_s: Option<f64>,
}

/// Whether every first answer waits for this, also after another wait has ended.
fn is_last_step(wait: Wait) -> bool {
    matches!(wait, Wait::Seat | Wait::Votes)
}

impl Peer {
    fn epoch(&self) -> u64 {
        self.at.map_or(0, |(epoch, _)| epoch)
    }

    fn running_at(&self) -> Option<(u64, Digest)> {
        self.at.filter(|_| self.left_at_s.is_none())
    }

    fn can_mark(&self, t: f64) -> bool {
        self.marks.blocked_until_s.is_none_or(|until_s| t - until_s > FIND_ROOM_S)
    }

    fn has_room(&self, t: f64) -> bool {
        self.disk_full_until_s.is_none_or(|until_s| t - until_s > FIND_ROOM_S)
    }

    fn waits_for(&self, t: f64) -> Option<Wait> {
        self.wait.filter(|&wait| !is_last_step(wait)).or(self.just_waited_for(t)).or(self.wait)
    }

    fn just_waited_for(&self, t: f64) -> Option<Wait> {
        self.waited.filter(|(_, ended_s)| t - ended_s <= FIRST_ANSWER_S).map(|(wait, _)| wait)
    }

    fn waits_for_quorum(&self, t: f64) -> bool {
        self.waits_for(t).is_some_and(|wait| wait == Wait::Quorum || is_last_step(wait))
    }

    fn download_s(&self, bytes: Option<u64>) -> f64 {
        bytes.zip(self.down_mbit).map_or(0.0, |(bytes, mbit)| bytes as f64 * 8.0 / (mbit * 1e6))
    }
}

struct Swarm<'a> {
    history: &'a History<'a>,
    /// The median time from one seal to the next.
    epoch_s: f64,
    peers: BTreeMap<&'a Name, Peer>,
    circles: Circles<'a>,
    holdings: Holdings<'a>,
    saves: &'a Saves<'a>,
    churn_at_s: f64,
    /// Each peer is reported once in a calm.
    blamed: HashSet<&'a Name>,
    is_saving_blamed: bool,
    /// When saving was last seen to wait for absent voters, with cause.
    voters_awaited_at_s: f64,
}

pub(super) fn check<'a>(
    lines: &'a [Line],
    history: &'a History<'a>,
    forks: &Forks,
    saves: &'a Saves<'a>,
    findings: &mut Findings,
) {
    let epoch_s = median_epoch_s(history);
    let ((peers, blamed), circles) = (Default::default(), Circles::new(lines));
    let (holdings, churn_at_s) = (Holdings::new(history), f64::MAX);
    let (is_saving_blamed, voters_awaited_at_s) = (false, f64::MIN);
    let mut swarm = Swarm {
        history,
        epoch_s,
        peers,
        circles,
        holdings,
        saves,
        churn_at_s,
        blamed,
        is_saving_blamed,
        voters_awaited_at_s,
    };
    let mut taken = HashSet::new();
    let (mut compare_at_s, mut previous_s) = (f64::MIN, f64::MIN);
    for line in lines {
        // What is compared has held from the previous line until this one.
        let is_due = line.t >= compare_at_s || is_churn(line);
        if is_due && line.t > previous_s && line.t - swarm.churn_at_s > CALM_S && !forks.is_open(history, previous_s) {
            swarm.compare(line.t, previous_s, findings);
            compare_at_s = line.t + COMPARE_EVERY_S;
        }
        previous_s = line.t;
        swarm.follow(line);
        if let Entry::Applied { seal, .. } | Entry::CaughtUp { seal, .. } = line.entry
            && taken.insert(seal)
        {
            compare_at_s = line.t;
        }
    }
}

/// An order or a warrant of the organiser's counts too.
fn is_churn(line: &Line) -> bool {
    use Entry::{Anchored, Cut, Disturbed, Healed, Offline, Online, Warranted};
    matches!((&line.entry, &line.peer), (Anchored(_) | Warranted(_), None))
        || matches!(
            line.entry,
            Online
                | Offline { .. }
                | Cut { .. }
                | Healed { .. }
                | Disturbed { deed: Deed::Readdress | Deed::Sever, .. }
        )
}

fn median_epoch_s(history: &History) -> f64 {
    let since_parent_s = |seal, parent: Option<_>| Some(history.seal(seal)?.t - history.seal(parent?)?.t);
    let steps = history.seals().filter(|sealed| sealed.is_step());
    let mut times: Vec<f64> = steps.filter_map(|sealed| since_parent_s(sealed.seal, sealed.parent)).collect();
    times.sort_by(f64::total_cmp);
    times.get(times.len() / 2).copied().unwrap_or(f64::MAX)
}

impl<'a> Swarm<'a> {
    fn follow(&mut self, line: &'a Line) {
        if matches!(line.entry, Entry::Doing { .. } | Entry::Offered(_) | Entry::Usage(_)) {
            if let Some((name, peer)) = line.peer.as_ref().and_then(|name| Some((name, self.peers.get_mut(name)?))) {
                peer.marks.follow(line.t, &line.entry, peer.writes);
                if let Entry::Doing { activity: Activity::CatchingUp, on } = line.entry {
                    peer.is_catching_up = on;
                    peer.caught_up_from = self.holdings.peers[name].states().collect();
                }
            }
            return;
        }
        // The first answers may come only after a skip, by when the cause of the wait has gone.
        if let (Entry::Anchored(_) | Entry::Applied { .. } | Entry::CaughtUp { .. }, Some(name)) =
            (&line.entry, &line.peer)
        {
            self.note_resumption(name, line.t);
            if matches!(line.entry, Entry::Anchored(_)) {
                self.note_causes(name, line.t);
            }
        }
        if let Some(name) = &line.peer
            && let Some(mut writes) = self.peers.get(name).map(|peer| peer.writes)
            && writes.follow(&line.entry)
        {
            if !writes.are_blocked() {
                self.note_room(name, line.t);
            }
            if self.peers[name].writes.hang() && !writes.hang() {
                self.note_end_of_hang(name, line.t);
            }
        }
        self.holdings.follow(line);
        if is_churn(line) {
            (self.churn_at_s, self.is_saving_blamed) = (line.t, false);
            self.blamed.clear();
        }
        let Some(name) = &line.peer else { return };
        self.circles.follow(line);
        let peer = self.peers.entry(name).or_default();
        match line.entry {
            Entry::Online => {
                if peer.exit != Some(Exit::Sleep) {
                    (peer.at, peer.wait, peer.waited, peer.guest_since_s) = (None, None, None, None);
                    peer.is_catching_up = false;
                }
                peer.awaits_voters_since_s = (peer.wait == Some(Wait::Voters)).then_some(line.t);
                peer.has_joined &= !peer.exit.is_some_and(Exit::clears_disk);
            }
            Entry::Offline { how } => peer.exit = Some(how),
            Entry::Waiting { wait } => {
                let wait = wait.filter(Wait::may_excuse);
                let ended = peer.wait.filter(|&ended| !is_last_step(ended) || peer.just_waited_for(line.t).is_none());
                (peer.wait, peer.waited) = (wait, ended.map(|ended| (ended, line.t)).or(peer.waited));
                peer.guest_since_s = peer.guest_since_s.or((wait == Some(Wait::Seat)).then_some(line.t));
                peer.awaits_voters_since_s = match wait {
                    Some(Wait::Voters | Wait::NewerState) => peer.awaits_voters_since_s.or(Some(line.t)),
                    Some(Wait::Quorum) => None,
                    _ => peer.awaits_voters_since_s,
                };
                peer.left_at_s = peer.left_at_s.or((wait == Some(Wait::State)).then_some(line.t));
            }
            Entry::Link { down_mbit, up_mbit, .. } => {
                (peer.down_mbit, peer.up_mbit, peer.link_changed_at_s) = (down_mbit, up_mbit, Some(line.t));
            }
            _ if peer.writes.follow(&line.entry) => {
                peer.disk_full_until_s = Some(if peer.writes.are_blocked() { f64::INFINITY } else { line.t });
                // It is seated only if it can write its mark.
                peer.guest_since_s = peer.guest_since_s.map(|_| line.t);
            }
            Entry::Applied { epoch, seal, .. } | Entry::CaughtUp { epoch, seal, .. } => {
                (peer.at, peer.left_at_s, peer.waited) = (Some((epoch, seal)), None, None);
                peer.guest_since_s = None;
                peer.has_joined |= epoch > 0;
            }
            _ => {}
        }
        peer.marks.follow(line.t, &line.entry, peer.writes);
    }

    /// A newcomer may have had no time to be told anything, so only the invitation is sure to lead it in.
    fn members(&self, circle: &Circle<'a>) -> Vec<&'a Name> {
        circle.members.iter().copied().filter(|name| circle.is_listed || self.peers[name].has_joined).collect()
    }

    fn trusted(&self, members: &[&'a Name]) -> impl Iterator<Item = &'a Name> {
        members.iter().copied().filter(|name| !self.holdings.peers[name].is_stranger)
    }

    /// Whether the trusted members of a circle cannot go on. A stranger then knows too little to say why it waits.
    fn strands_strangers(&self, members: &[&Name]) -> bool {
        self.holdings.lack_quorum(members) || self.holdings.lack_state(members) || self.holdings.lack_backed(members)
    }

    /// Whether what a member of a circle says that it waits for is really absent.
    fn has_cause(&self, wait: Wait, members: &[&Name], t: f64) -> bool {
        // One that cannot write its mark is in no roster, and so has no round for others to join.
        let is_running = |name: &&Name| self.peers[name].running_at().is_some() && self.peers[name].can_mark(t);
        match wait {
            // No lab event raises a mark above what was sealed, and only a disk that hangs keeps a file from being read twice.
            Wait::Mark | Wait::Download => false,
            Wait::Disk => {
                let waiting = || members.iter().map(|name| &self.peers[name]).filter(|peer| peer.wait == Some(wait));
                waiting().next().is_some() && waiting().all(|peer| peer.writes.hang())
            }
            Wait::State => self.holdings.lack_state(members),
            Wait::Backed => self.holdings.lack_backed(members),
            Wait::Quorum | Wait::Seat | Wait::Votes => self.holdings.lack_quorum(members),
            Wait::Trusted => self.strands_strangers(members) || self.awaits_absent_voters(members, t),
            Wait::Unanchored => !members.iter().any(is_running) && self.holdings.lack_quorum(members),
            Wait::Voters => self.awaits_absent_voters(members, t),
            // Those who are away with unsaved epochs are no reason to be late.
            Wait::NewerState => false,
        }
    }

    /// The excuse for a wait that has a cause.
    fn excuse_for(&self, wait: Wait, members: &[&Name]) -> Excuse {
        match wait {
            Wait::State => Excuse::NoState,
            Wait::Trusted if self.holdings.lack_state(members) => Excuse::NoState,
            Wait::Trusted if !self.strands_strangers(members) => Excuse::AwaitsVoters,
            Wait::Backed => Excuse::NoBackedState,
            Wait::Trusted if !self.holdings.lack_quorum(members) => Excuse::NoBackedState,
            Wait::Quorum | Wait::Seat | Wait::Votes | Wait::Trusted => self.holdings.why_no_answer(members),
            Wait::Unanchored => self.holdings.why_no_saving(members),
            Wait::Voters => Excuse::AwaitsVoters,
            _ => Excuse::CannotMark,
        }
    }

    /// Whether two snapshots among these peers could hide a save, and one of their restarted voters has yet to wait its time.
    fn awaits_absent_voters(&self, members: &[&Name], t: f64) -> bool {
        self.holdings.restarted_voters_in_doubt(members).into_iter().any(|name| {
            // One that has gone on alone has answered, and says no more what it waits for.
            let alone_s = self.peers[name].running_at().map(|_| self.churn_at_s);
            let since_s = alone_s.or(self.peers[name].awaits_voters_since_s);
            since_s.is_some_and(|since_s| t - since_s <= ABSENT_VOTERS_S + FIRST_ANSWER_S)
        })
    }

    /// A voter whose disk gets room is as one that arrives.
    fn able_since_s(&self, members: &[&Name]) -> f64 {
        let room_at_s = members.iter().filter_map(|name| self.peers[name].disk_full_until_s);
        room_at_s.filter(|at_s| at_s.is_finite()).fold(self.churn_at_s.max(self.voters_awaited_at_s), f64::max)
    }

    /// A swarm that goes on by itself after a wait has a minute from then to come together.
    fn note_resumption(&mut self, name: &'a Name, t: f64) {
        let Some(wait) =
            self.peers.get(name).filter(|peer| peer.running_at().is_none()).and_then(|peer| peer.waits_for(t))
        else {
            return;
        };
        self.circles.advance_to(t);
        let circle = self.circles.iter().find(|circle| circle.members.contains(&name));
        let at_rest = circle.filter(|circle| circle.members.iter().all(|name| self.peers[name].running_at().is_none()));
        let members = at_rest.map(|circle| self.members(circle)).unwrap_or_default();
        if wait != Wait::State && !members.is_empty() && self.has_cause(wait, &members, t) {
            members.iter().for_each(|name| self.peers.entry(name).or_default().resumed_at_s = Some(t));
        }
    }

    /// An anchor may end the cause of a wait, and those who waited need a moment to hear of it.
    fn note_causes(&mut self, leader: &'a Name, t: f64) {
        if self.peers.values().all(|peer| peer.wait.is_none()) {
            return;
        }
        self.circles.advance_to(t);
        let circle = self.circles.iter().find(|circle| circle.members.contains(&leader));
        let (members, mut causes) = (circle.map(|circle| self.members(circle)).unwrap_or_default(), HashMap::new());
        for name in &members {
            if let Some(wait) = self.peers[name].wait
                && *causes.entry(wait).or_insert_with(|| self.has_cause(wait, &members, t))
            {
                self.peers.entry(name).or_default().had_cause_at_s = Some(t);
            }
        }
    }

    /// Those who were waiting for a quorum, with cause, have a minute from when a voter beside them can write again.
    fn note_room(&mut self, name: &'a Name, t: f64) {
        self.circles.advance_to(t);
        let circle = self.circles.iter().find(|circle| circle.members.contains(&name));
        let members = circle.map(|circle| self.members(circle)).unwrap_or_default();
        if self.holdings.is_full_voter(name) && self.has_cause(Wait::Quorum, &members, t) {
            let waiting = self.peers.iter_mut().filter(|(_, peer)| peer.waits_for_quorum(t));
            waiting.filter(|(name, _)| members.contains(name)).for_each(|(_, peer)| peer.resumed_at_s = Some(t));
        }
    }

    /// A peer cannot finish starting while its disk hangs, so to a swarm at rest it arrives only now, full disk or not.
    fn note_end_of_hang(&mut self, name: &'a Name, t: f64) {
        self.circles.advance_to(t);
        let circle = self.circles.iter().find(|circle| circle.members.contains(&name));
        let members = circle.map(|circle| self.members(circle)).unwrap_or_default();
        if members.iter().all(|name| self.peers[name].running_at().is_none()) {
            let waits: HashSet<Wait> = members.iter().filter_map(|name| self.peers[name].wait).collect();
            if waits.into_iter().any(|wait| self.has_cause(wait, &members, t)) {
                members.iter().for_each(|name| self.peers.entry(name).or_default().resumed_at_s = Some(t));
            }
        }
    }

    /// Judges what has held from `since_s` until `t`.
    fn compare(&mut self, t: f64, since_s: f64, findings: &mut Findings) {
        self.circles.advance_to(t);
        let circles: Vec<_> = self.circles.iter().map(|circle| self.members(circle)).collect();
        self.excuse_strays(&circles, t, findings);
        for members in circles {
            let newest = members.iter().filter_map(|name| Some((self.peers[name].running_at()?, *name))).max();
            if newest.is_none() {
                self.allow_for_thin_donors(&members, t, findings);
            }
            self.compare_members(&members, newest, t, findings);
            if let Some(((_, seal), leader)) = newest.filter(|_| !self.is_saving_blamed)
                && let Some(epoch) = self.overdue_checkpoint(&members, seal, t, since_s)
            {
                self.judge_saving(&members, leader, epoch, t, findings);
            }
        }
    }

    /// What a peer lacks has two links to cross. Where nobody runs yet, and the uplinks of all who are not fetching cannot
    /// carry it in a minute, that peer's minute begins when it has it, or when it could have crossed. So does that of those
    /// who have no quorum without it.
    fn allow_for_thin_donors(&mut self, members: &[&'a Name], t: f64, findings: &mut Findings) {
        let (fetchers, donors): (Vec<&Name>, Vec<&Name>) =
            members.iter().partition(|it| self.peers[**it].is_catching_up);
        let up_mbit: Option<f64> = donors.iter().map(|name| self.peers[name].up_mbit).sum();
        let Some(up_mbit) = up_mbit.filter(|&it| it > 0.0) else { return };
        let mut slow = Vec::new();
        for name in fetchers {
            let needed_s = self.lacked_bytes(name, &donors).unwrap_or(0) as f64 * 8.0 / (up_mbit * 1e6);
            if needed_s > CALM_S && t - self.churn_at_s <= needed_s {
                let evidence = || format!("its donors' uplinks need {needed_s:.0} s for what it lacks");
                findings.excuse(Excuse::ThinLink, t, Some(name), 0, evidence);
                slow.push(name);
            }
        }
        let Some(&fetcher) = slow.first() else { return };
        let others = Vec::from_iter(members.iter().copied().filter(|name| !slow.contains(name)));
        if self.holdings.lack_quorum(&others) && !self.holdings.lack_quorum(members) {
            let evidence = || format!("{} peers have no quorum without {fetcher}", others.len());
            findings.excuse(Excuse::VoterCatchesUp, t, None, 0, evidence);
            slow.extend(others);
        }
        slow.into_iter().for_each(|name| self.peers.entry(name).or_default().resumed_at_s = Some(t));
    }

    /// The updates that a peer has missed, or a state if that is less.
    fn lacked_bytes(&self, name: &Name, donors: &[&Name]) -> Option<u64> {
        let start = self.history.start()?;
        let updates = self.holdings.missed_updates(&self.peers[name].caught_up_from, donors).zip(start.update_bytes);
        start.state_bytes.into_iter().chain(updates.map(|(count, bytes)| count as u64 * bytes)).min()
    }

    /// The checkpoint of this epoch is overdue, which is a fault if these peers could have seen to it.
    fn judge_saving(&mut self, members: &[&'a Name], leader: &Name, epoch: u64, t: f64, findings: &mut Findings) {
        let is_able = |peer: &Peer| self.is_bound(peer, t) && peer.has_room(t);
        let able: Vec<_> = self.trusted(members).filter(|name| is_able(&self.peers[name])).collect();
        if able.len() < COPIES || self.holdings.lack_state(&able) {
            return;
        }
        let lacks_quorum = self.holdings.lack_quorum(&able);
        if lacks_quorum && !self.holdings.was_owed_a_handover(&able) {
            // A voter whose link is too thin to follow the swarm is out of reach, and one whose disk is full is not.
            let is_in_reach = |name: &&Name| able.contains(name) || !self.peers[name].has_room(t);
            let excuse = match self.holdings.why_no_saving(&Vec::from_iter(self.trusted(members).filter(is_in_reach))) {
                Excuse::VotersAway if !self.holdings.unreplaced_voters(&able).is_empty() => Excuse::VotersNotReplaced,
                excuse => excuse,
            };
            let evidence =
                || format!("{} peers have no quorum to save this; {}", able.len(), self.absent_voters(&able));
            return findings.excuse(excuse, t, None, epoch, evidence);
        }
        if !lacks_quorum && self.holdings.lack_backed(&able) {
            let evidence = || format!("{} peers lack backed epochs, and so may not save this", able.len());
            return findings.excuse(Excuse::NoBackedState, t, None, epoch, evidence);
        }
        if self.awaits_absent_voters(members, t) {
            self.voters_awaited_at_s = t;
            let evidence = || format!("{} peers wait before they save this", able.len());
            return findings.excuse(Excuse::AwaitsVoters, t, None, epoch, evidence);
        }
        let evidence = match lacks_quorum {
            true => "has no quorum to save this checkpoint, since voters have quit without handing over",
            false => "has a quorum within reach, but nothing was saved within a minute of this checkpoint",
        };
        findings.add(Checkpoints, t, Some(leader), epoch, evidence.into());
        self.is_saving_blamed = true;
    }

    fn absent_voters(&self, members: &[&Name]) -> String {
        let voters = self.holdings.newest().map_or(&[][..], |anchor| &anchor.voters);
        let absent = voters.iter().filter(|(name, _)| !members.contains(&name)).count();
        let unreplaced = self.holdings.unreplaced_voters(members).len();
        let lacks_file =
            |(name, id): &&(Name, u64)| self.holdings.peers.get(name).is_some_and(|it| it.vote_file != Some(*id));
        let (voters, forgetful) = (voters.len(), voters.iter().filter(lacks_file).count());
        format!(
            "of {voters} voters {absent} are out of reach, {forgetful} have lost their votes, {unreplaced} have quit or have new keys"
        )
    }

    /// Counts those who are not compared with the largest running circle on their side, for want of an address.
    fn excuse_strays(&self, compared: &[Vec<&'a Name>], t: f64, findings: &mut Findings) {
        let running = |members: &[&'a Name]| members.iter().copied().find(|it| self.peers[it].running_at().is_some());
        for circle in self.circles.iter().filter(|circle| !circle.is_listed) {
            let is_beside = |other: &Name| self.circles.are_on_one_side(circle.members[0], other);
            let beside =
                compared.iter().filter_map(|members| Some((members, running(members).filter(|it| is_beside(it))?)));
            let Some((largest, other)) = beside.max_by_key(|(members, _)| members.len()) else { continue };
            for name in circle.members.iter().filter(|name| !largest.contains(name)) {
                let peer = &self.peers[name];
                let excuse = if peer.has_joined { Excuse::NoAddress } else { Excuse::NewcomerShutOut };
                let evidence = || format!("the invitation leads to nobody, and it knows no way to {other}");
                findings.excuse(excuse, t, Some(name), peer.epoch(), evidence);
            }
        }
    }

    fn compare_members(
        &mut self,
        members: &[&'a Name],
        newest: Option<((u64, Digest), &Name)>,
        t: f64,
        findings: &mut Findings,
    ) {
        let (mut parted, mut causes, mut excuses) = (HashMap::new(), HashMap::new(), HashMap::new());
        for &name in members {
            let peer = &self.peers[name];
            if self.blamed.contains(name) {
                continue;
            }
            if !self.is_bound(peer, t) {
                if let Some(((newest, _), leader)) = newest.filter(|((newest, _), _)| *newest > peer.epoch() + 1)
                    && let Some((excuse, why)) = self.hindrance(peer, t)
                {
                    findings
                        .excuse(excuse, t, Some(name), peer.epoch(), || format!("{why}, and {leader} is at {newest}"));
                }
                continue;
            }
            let wait = peer.waits_for(t).filter(|_| peer.running_at().is_none());
            let is_stranded = || self.holdings.peers[name].is_stranger && self.strands_strangers(members);
            let wait = wait.map(|wait| if is_stranded() { Wait::Trusted } else { wait });
            // An anchor can come just before the seal that it names. Such a peer is held to its last epoch.
            let has_just_left = peer.at.is_some() && peer.left_at_s.is_some_and(|at_s| t - at_s <= FIRST_ANSWER_S);
            let fault = match (wait, newest) {
                (Some(wait), _) if *causes.entry(wait).or_insert_with(|| self.has_cause(wait, members, t)) => {
                    let excuse = *excuses.entry(wait).or_insert_with(|| self.excuse_for(wait, members));
                    let evidence =
                        || format!("waits for {wait} among {}; {}", members.len(), self.absent_voters(members));
                    findings.excuse(excuse, t, Some(name), peer.epoch(), evidence);
                    continue;
                }
                (Some(_), _) if peer.had_cause_at_s.is_some_and(|at_s| t - at_s <= FIRST_ANSWER_S) => continue,
                (_, Some(((_, seal), _))) if self.awaits_boundary(peer, seal, t) => {
                    let evidence = || "has caught up, and waits for the next roster to list it".into();
                    findings.excuse(Excuse::NextEpoch, t, Some(name), peer.epoch(), evidence);
                    continue;
                }
                (Some(wait), _) if !has_just_left => format!("waits for {wait} without cause"),
                (_, None) if !has_just_left && self.holdings.newest().is_some() => {
                    "has not caught up, and does not say why".into()
                }
                (_, None) => continue,
                (_, Some(((newest, newest_seal), leader))) => {
                    let parted_at_s = peer.at.and_then(|(_, seal)| {
                        *parted.entry(seal).or_insert_with(|| parted_at_s(self.history, seal, newest_seal))
                    });
                    let fault = match peer.at {
                        None if newest > 1 => "has not caught up".into(),
                        Some((_, seal)) if self.has_just_skipped(seal, newest_seal, t) => continue,
                        Some((epoch, _)) if newest > epoch + 1 => format!("is at epoch {epoch}"),
                        _ if parted_at_s.is_some_and(|at_s| t - at_s > CALM_S) => "is on another history".into(),
                        _ => continue,
                    };
                    format!("{fault} while {leader} is at epoch {newest}")
                }
            };
            let evidence = format!("{fault}, {:.1} s after any churn", t - self.churn_at_s);
            findings.add(CatchingUp, t, Some(name), peer.epoch(), evidence);
            self.blamed.insert(name);
        }
    }

    /// Whether `newest` is a skip from `seal` that is too recent for everybody to have taken it.
    fn has_just_skipped(&self, seal: Digest, newest: Digest, t: f64) -> bool {
        let child = self.history.seal(newest).filter(|known| known.sealed.parent == Some(seal));
        child.is_some_and(|known| !known.sealed.is_step() && t - known.t <= FIRST_ANSWER_S)
    }

    /// Whether this is a new peer that has caught up, and the first seal that could seat it, on the branch of `newest`, is
    /// still to come or has only just come. One that has been in the run with this disk is not new.
    fn awaits_boundary(&self, peer: &Peer, newest: Digest, t: f64) -> bool {
        let longest_s = if self.epoch_s < f64::MAX { CALM_S.max(3.0 * self.epoch_s) } else { CALM_S };
        peer.guest_since_s.filter(|_| !peer.has_joined && peer.wait.is_none_or(is_last_step)).is_some_and(|since_s| {
            let later = self.history.ancestry(newest).take_while(|known| known.t > since_s + CHECK_IN_S);
            t - since_s <= longest_s && later.last().is_none_or(|first| t - first.t <= FIRST_ANSWER_S)
        })
    }

    /// The epoch of a checkpoint on this branch that was due a minute ago, in the calm, if neither it nor a later one is
    /// saved.
    fn overdue_checkpoint(&self, members: &[&'a Name], seal: Digest, t: f64, since_s: f64) -> Option<u64> {
        let every = self.history.start()?.checkpoint_every?;
        let is_due =
            |seal, amended: Option<u64>| self.history.closed(seal).is_multiple_of(amended.unwrap_or(every) as usize);
        let mut earlier = self.history.ancestry(seal).skip_while(|known| known.t > t - CALM_S);
        let due =
            earlier.find(|known| known.sealed.is_step() && is_due(known.sealed.seal, known.sealed.checkpoint_every))?;
        let began_s = earlier.next()?.t;
        if began_s < self.able_since_s(members) + ROSTERED_S
            || self.saves.newest(t, since_s).is_some_and(|it| it.epoch >= due.sealed.epoch)
            // Peers whom an order has yet to reach go on saving what it has undone.
            || self.saves.has_saved(members, due.sealed.seal, t)
        {
            return None;
        }
        Some(due.sealed.epoch)
    }

    /// What keeps a peer from being bound, unless that is only the minute after a change.
    fn hindrance(&self, peer: &Peer, t: f64) -> Option<(Excuse, &'static str)> {
        let start = self.history.start()?;
        if !peer.can_mark(t) {
            Some((Excuse::CannotMark, "its disk is full or hangs"))
        } else if peer.download_s(start.update_bytes) > self.epoch_s {
            Some((Excuse::ThinLink, "its link cannot carry an update in an epoch"))
        } else {
            (peer.download_s(start.state_bytes) > CALM_S)
                .then_some((Excuse::ThinLink, "its link cannot carry the state in a minute"))
        }
    }

    /// Physics makes three exceptions: a link too thin for an update an epoch or a state a minute, and a full disk.
    fn is_bound(&self, peer: &Peer, t: f64) -> bool {
        let start = self.history.start();
        let update_s = peer.download_s(start.and_then(|start| start.update_bytes));
        let state_s = peer.download_s(start.and_then(|start| start.state_bytes));
        let allowed_s = if state_s > CALM_S { CALM_S + state_s } else { CALM_S };
        let since_s = peer.link_changed_at_s.into_iter().chain(peer.resumed_at_s).fold(self.churn_at_s, f64::max);
        peer.can_mark(t) && update_s <= self.epoch_s && t - since_s > allowed_s
    }
}

/// Since when two seals have been on rival branches. `None` if one descends from the other.
fn parted_at_s(history: &History, a: Digest, b: Digest) -> Option<f64> {
    let mut walks = [history.ancestry(a).peekable(), history.ancestry(b).peekable()];
    let mut first_own_s = [None, None];
    // Every turn takes a seal from one of two finite walks.
    loop {
        let [a, b] = [walks[0].peek()?.sealed, walks[1].peek()?.sealed];
        if a.seal == b.seal {
            return Some(f64::max(first_own_s[0]?, first_own_s[1]?));
        }
        let higher = usize::from(b.epoch > a.epoch);
        first_own_s[higher] = walks[higher].next().map(|known| known.t);
    }
}

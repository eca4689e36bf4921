//! A round's plan: the keys, their leaders and the deciders, which every peer works out alike from a roster.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use swarmstep_tensor::Hash;

use super::hubs;
use super::ids::{BytesPerSecond, Contact, InvitationId, PeerId, PeerKey, RoundId, Seat};
use super::roster::{Member, PeerInfo, Roster};

/// With no more servers than this, a straggler gets the benefit of the doubt.
const FEW_SERVERS: usize = 3;
/// The most deciders in a round. Seven go on with any three gone.
pub const MAX_DECIDERS: usize = 7;
/// How many peers stand in line to lead a group's key, before its members go to the next group's.
const LEADERS_PER_KEY: usize = 4;
/// The second round has two owners for every group, and at least this many where there are enough strong peers.
const MIN_SWARM_OWNERS: usize = 12;
/// Everybody in a circle tells the others which chunks it has, so its cost goes as the square of its size.
const CIRCLE_SIZE: usize = 64;
const STRONG_PER_CIRCLE: usize = 3;
/// The optimizer's work alone never calls for more owners than this.
pub const MAX_KEEPERS: usize = 64;

/// A key of the round, under which peers check in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Key {
    /// A group's, for its members.
    Group(u32),
    /// The swarm's, for the groups' proposers, the second round's owners and the deciders.
    Swarm,
}

/// One group's part of a plan.
#[derive(Debug)]
pub struct GroupPlan {
    /// The key under which its members check in.
    pub key: Hash,
    /// Its members.
    pub seats: Vec<Seat>,
    /// Those who lead the key, closest first. The first that answers is the group's proposer.
    pub leaders: Vec<Seat>,
    /// The undialable members to whom the others punch holes. They serve those who get through, and may become hubs.
    pub nominees: Vec<Seat>,
    /// Its members again, in the parts within which updates and seals are passed on. Only a large group has several.
    pub circles: Vec<Vec<Seat>>,
}

/// Who does what in one round.
#[derive(Debug)]
pub struct Plan {
    /// The round's name.
    pub id: RoundId,
    /// 0 if the roster is the parent seal's own. A view change's roster has a higher term than the one that it replaces.
    pub term: u32,
    /// Who is in.
    pub roster: Roster,
    /// The first round's groups.
    pub groups: Vec<GroupPlan>,
    /// Those who lead the swarm key, closest first. The first that answers proposes, and all vote.
    pub deciders: Vec<Seat>,
    /// Those who own chunks in the second round.
    pub swarm_owners: Vec<Seat>,
    /// The same line, but long enough for owners that run the optimizer.
    pub keeper_line: Vec<Seat>,
    /// Those who can be dialled, but for strangers.
    pub servers: Vec<Seat>,
    /// Where they listen.
    pub addresses: BTreeSet<SocketAddr>,
    /// The median of the uplinks that have been measured, or zero.
    pub median_uplink: BytesPerSecond,
    /// Whether it has a trusted member that has not just started. Otherwise the round waits for an anchor.
    pub is_running: bool,
    /// Each peer's newest life: the dialable first, then those who may vote, then the longest in the roster.
    elders: Vec<Seat>,
    /// Each peer's place in that list.
    seniority: FxHashMap<PeerKey, usize>,
    /// The one machine of each stranger.
    machines: FxHashMap<InvitationId, PeerKey>,
}

impl Plan {
    /// The name of a round.
    pub(crate) fn id_of(parent: Hash, term: u32, roster: &Roster) -> RoundId {
        RoundId(Hash::of_value("round", &(parent, term, (term > 0).then_some(roster))))
    }

    /// The plan of a well-formed roster.
    pub fn new(parent: Hash, term: u32, roster: Roster) -> Self {
        let id = Self::id_of(parent, term, &roster);
        let everyone: Vec<Seat> = (0..roster.0.len() as u32).map(Seat).collect();
        let mut members = Vec::<Vec<Seat>>::new();
        for (member, &seat) in roster.0.iter().zip(&everyone) {
            members.resize_with(members.len().max(member.group as usize + 1), Vec::new);
            members[member.group as usize].push(seat);
        }
        // A lone group has no next key to go to, so all who can lead stand in line.
        let leaders = if members.len() == 1 { everyone.len() } else { LEADERS_PER_KEY };
        let demotion = |seat: &Seat| roster.0[seat.0 as usize].demotion();
        let group = |(index, seats): (usize, Vec<Seat>)| {
            let key = Hash::of_value("group key", &(id, index as u32));
            let mut line = closest_strong(&roster, &seats, key, leaders);
            line.sort_by_key(demotion);
            line.truncate(leaders);
            let (nominees, circles) = (hubs::nominees(&roster, &seats), circles(&roster, &seats));
            GroupPlan { key, leaders: line, nominees, circles, seats }
        };
        let mut groups: Vec<GroupPlan> = members.into_iter().enumerate().map(group).collect();

        let line = closest_strong(&roster, &everyone, Hash::of_value("swarm key", &id), MAX_DECIDERS);
        let mut deciders = deciders(&roster, &line);
        deciders.sort_by_key(demotion);
        // The round leader has enough to do.
        if groups.len() > 1 {
            groups.iter_mut().for_each(|group| group.leaders.sort_by_key(|&seat| seat == deciders[0]));
        }
        let owners = (2 * groups.len()).max(MIN_SWARM_OWNERS);
        let mut swarm_owners = closest_strong(&roster, &everyone, Hash::of_value("owner key", &id), owners);
        let keeper_line = swarm_owners.iter().copied().take(owners.max(MAX_KEEPERS)).collect();
        swarm_owners.truncate(owners);
        let address = |seat: &Seat| Some(&roster.0[seat.0 as usize].info).filter(|it| it.is_server())?.contact.address;
        let addresses = everyone.iter().filter_map(address).collect();
        let servers = everyone.iter().copied().filter(|seat| address(seat).is_some()).collect();
        let is_running = roster.0.iter().any(|member| member.info.started.is_none() && !member.info.is_stranger());
        let elders = elders(&roster, everyone);
        let seniority = elders.iter().map(|seat| roster.0[seat.0 as usize].info.contact.id.key).zip(0..).collect();
        let mut uplinks = Vec::from_iter(roster.0.iter().map(|member| member.info.uplink).filter(|it| it.0 > 0));
        uplinks.sort_unstable();
        let median_uplink = uplinks.get(uplinks.len() / 2).copied().unwrap_or_default();
        let machine = |Member { info, .. }: &Member| Some((info.stranger?.invitation, info.contact.id.key));
        let machines = roster.0.iter().filter_map(machine).collect();
        Self {
            id,
            term,
            roster,
            groups,
            deciders,
            swarm_owners,
            keeper_line,
            servers,
            addresses,
            median_uplink,
            is_running,
            elders,
            seniority,
            machines,
        }
    }

    /// The trusted members, each once, in the order in which they are asked to vote and to hold checkpoints.
    pub(crate) fn elders(&self) -> impl Iterator<Item = &PeerInfo> {
        self.members().filter(|info| !info.is_stranger())
    }

    /// The same with the strangers.
    pub(crate) fn members(&self) -> impl Iterator<Item = &PeerInfo> {
        self.elders.iter().map(|&seat| self.info(seat))
    }

    /// Those who may have roles, by their seats. Only an open run has others.
    pub(crate) fn trusted(&self) -> impl Iterator<Item = &PeerInfo> {
        self.roster.0.iter().map(|member| &member.info).filter(|info| !info.is_stranger())
    }

    /// Those of `peers` who are members, in that order.
    pub(crate) fn by_seniority<'a>(&self, peers: impl Iterator<Item = &'a PeerKey>) -> Vec<&PeerInfo> {
        let mut places: Vec<usize> = peers.filter_map(|peer| self.seniority.get(peer).copied()).collect();
        places.sort_unstable();
        places.into_iter().map(|place| self.info(self.elders[place])).collect()
    }

    /// The peer info of a peer's newest life, if it is a member.
    pub(crate) fn info_of(&self, peer: &PeerKey) -> Option<&PeerInfo> {
        self.newest_seat(peer).map(|seat| self.info(seat))
    }

    /// The seat of that life.
    pub(crate) fn newest_seat(&self, peer: &PeerKey) -> Option<Seat> {
        self.seniority.get(peer).map(|&place| self.elders[place])
    }

    /// The machine that has a stranger's seat.
    pub(crate) fn machine_of(&self, stranger: InvitationId) -> Option<PeerKey> {
        self.machines.get(&stranger).copied()
    }

    /// Whether so few can serve that a straggler's trouble may well be its donor's.
    pub(crate) fn has_few_servers(&self) -> bool {
        self.servers.len() <= FEW_SERVERS
    }

    /// A peer's seat, if it is in the roster.
    pub fn seat_of(&self, id: PeerId) -> Option<Seat> {
        self.roster.0.binary_search_by_key(&id, |member| member.info.contact.id).ok().map(|at| Seat(at as u32))
    }

    /// The peer info of whoever has this seat.
    pub fn info(&self, seat: Seat) -> &PeerInfo {
        &self.roster.0[seat.0 as usize].info
    }

    /// How to reach whoever has this seat.
    pub fn contact(&self, seat: Seat) -> Contact {
        self.info(seat).contact
    }

    /// The group under whose key a peer checks in first. Newcomers are spread over the keys by their ids.
    pub fn home_of(&self, id: PeerId) -> u32 {
        match self.seat_of(id) {
            Some(seat) => self.roster.0[seat.0 as usize].group,
            None => (id.incarnation % self.groups.len() as u64) as u32,
        }
    }

    /// The part of that group with which it exchanges updates.
    pub(crate) fn circle_of(&self, id: PeerId) -> &[Seat] {
        let (circles, seat) = (&self.groups[self.home_of(id) as usize].circles, self.seat_of(id));
        let own = circles.iter().find(|circle| seat.is_some_and(|seat| circle.binary_search(&seat).is_ok()));
        own.unwrap_or(&circles[lot(id) % circles.len()])
    }

    /// See [`Member::is_hub`].
    pub(crate) fn is_hub(&self, seat: Seat) -> bool {
        self.roster.0[seat.0 as usize].is_hub
    }

    /// Whether whoever has this seat is trusted, and every member of its group can reach it.
    pub(crate) fn serves_group(&self, seat: Seat) -> bool {
        self.info(seat).is_server() || self.is_hub(seat)
    }

    /// Whether a group's servers with no monthly cap can do without the others, of whom one has this `uplink`.
    ///
    /// They can if they have half as much uplink, or give each member `update_bytes` in half the time that an epoch is `open`.
    /// No more than half, since an epoch that waits for them is open for longer.
    pub(crate) fn can_spare_capped(
        &self,
        group: u32,
        uplink: BytesPerSecond,
        update_bytes: u64,
        open: Duration,
    ) -> bool {
        let seats = &self.groups[group as usize].seats;
        let servers = || seats.iter().map(|&seat| self.info(seat)).filter(|info| info.is_server());
        let capped = servers().filter(|info| info.is_capped).count().max(1) as u64;
        let uncapped = servers().filter(|info| !info.is_capped).map(|info| u64::from(info.uplink.0));
        uncapped.reduce(|sum, next| sum + next).is_some_and(|bytes_per_s| {
            2 * bytes_per_s >= capped * u64::from(uplink.0)
                || bytes_per_s as f64 * open.as_secs_f64() >= (2 * seats.len() as u64 * update_bytes) as f64
        })
    }

    /// The least uplink that counts as strong in a group: half of the best that all its members can reach.
    pub(crate) fn strong_uplink(&self, group: u32) -> u32 {
        let members = self.groups[group as usize].seats.iter().filter(|&&seat| self.serves_group(seat));
        members.map(|&seat| self.info(seat).uplink.0 / 2).max().unwrap_or_default()
    }

    /// Those who stand in line to lead a key.
    pub fn leaders(&self, key: Key) -> &[Seat] {
        match key {
            Key::Group(group) => &self.groups[group as usize].leaders,
            Key::Swarm => &self.deciders,
        }
    }

    /// The second round's owners for an update of so many chunks. Any more would own nothing, and only load the leader.
    pub fn owners_of(&self, chunks: u32) -> &[Seat] {
        &self.swarm_owners[..self.swarm_owners.len().min(MIN_SWARM_OWNERS.max(chunks as usize))]
    }

    /// The deciders, in order.
    pub fn decider_ids(&self) -> Vec<PeerId> {
        self.deciders.iter().map(|&seat| self.contact(seat).id).collect()
    }

    /// The [`servers`](Self::servers).
    pub fn dialable(&self) -> impl Iterator<Item = &PeerInfo> {
        self.servers.iter().map(|&seat| self.info(seat))
    }

    /// The time in which the dialable uplinks could give everybody so many bytes.
    pub(crate) fn spreading_time(&self, bytes: u64) -> Duration {
        let bytes_per_s: u64 = self.dialable().map(|info| u64::from(info.uplink.0)).sum();
        // No uplink is measured at the start of a run.
        Duration::from_secs((self.roster.0.len() as u64 * bytes).checked_div(bytes_per_s).unwrap_or(0))
    }

    /// Those of them who are not in `next`.
    pub fn leavers<'a>(&'a self, next: &'a Self) -> impl Iterator<Item = Contact> {
        // Both rosters are in the order of their ids.
        let mut staying = next.roster.0.iter().map(|member| &member.info.contact.id).peekable();
        self.dialable().map(|info| info.contact).filter(move |contact| {
            while staying.next_if(|id| **id < contact.id).is_some() {}
            staying.peek() != Some(&&contact.id)
        })
    }
}

/// The first in `line`, but no invitation has a second place while another has none. A peer says its own uplink, and
/// one invitation admits many keys. All those that may not vote count as one, since their peer infos do not name them.
fn deciders(roster: &Roster, line: &[Seat]) -> Vec<Seat> {
    let mut places = BTreeMap::<_, usize>::new();
    let mut ranked = Vec::with_capacity(line.len());
    let demotion = |at: usize| roster.0[line[at].0 as usize].demotion();
    for (at, seat) in line.iter().enumerate() {
        let taken = places.entry(roster.0[seat.0 as usize].info.invitation).or_default();
        ranked.push((*taken, at));
        *taken += 1;
    }
    ranked.sort_unstable();
    ranked.truncate(MAX_DECIDERS);
    if ranked.len().is_multiple_of(2) {
        // An even number survives no more deaths than the odd number below it.
        ranked.sort_by_key(|&(nth, at)| (nth, demotion(at)));
        ranked.pop();
    }
    ranked.sort_unstable_by_key(|&(_, at)| at);
    ranked.into_iter().map(|(_, at)| line[at]).collect()
}

/// Cuts a group into circles. Each has its share of the strong peers that can be dialled, and the others stay in theirs from
/// round to round, which keeps their connections.
fn circles(roster: &Roster, seats: &[Seat]) -> Vec<Vec<Seat>> {
    let info = |seat: Seat| &roster.0[seat.0 as usize].info;
    let served = |seat: Seat| info(seat).is_server().then_some(info(seat).uplink.0);
    let best = seats.iter().filter_map(|&seat| served(seat)).max().unwrap_or_default();
    let is_strong = |seat: Seat| served(seat).is_some_and(|uplink| uplink >= best / 2);
    let strong = seats.iter().filter(|&&seat| is_strong(seat)).count();
    let count = ((seats.len() + CIRCLE_SIZE / 2) / CIRCLE_SIZE).min(strong / STRONG_PER_CIRCLE).max(1);
    let (mut circles, mut dealt) = (vec![Vec::new(); count], 0);
    for &seat in seats {
        dealt += usize::from(is_strong(seat));
        circles[if is_strong(seat) { dealt } else { lot(info(seat).contact.id) } % count].push(seat);
    }
    circles
}

/// A random number that lasts for a peer's life.
fn lot(id: PeerId) -> usize {
    (Hash(id.key.0).prefix() >> 32) as usize
}

/// See [`Plan::elders`].
fn elders(roster: &Roster, mut seats: Vec<Seat>) -> Vec<Seat> {
    let member = |seat: &Seat| &roster.0[seat.0 as usize];
    seats.sort_by_key(|seat| (member(seat).info.contact.id.key, std::cmp::Reverse(member(seat).since)));
    seats.dedup_by_key(|seat| member(seat).info.contact.id.key);
    seats.sort_by_key(|seat| {
        let Member { info, since, .. } = member(seat);
        (info.contact.address.is_none(), info.invitation.is_none(), *since)
    });
    seats
}

/// Kademlia's distance from a peer to a key.
pub fn distance(peer: PeerId, key: Hash) -> u64 {
    Hash(peer.key.0).prefix() ^ key.prefix()
}

/// The trusted, dialable peers among `seats`, of whom `count` are wanted: the closest to `key` first, and strong ones before weak
/// ones. If none can be dialled, one that cannot: it serves itself at least.
///
/// A peer is strong if its uplink is at least half that of the fastest few. The very fastest is not the measure, since
/// one outlier would then make everyone else weak.
fn closest_strong(roster: &Roster, seats: &[Seat], key: Hash, count: usize) -> Vec<Seat> {
    let info = |seat: Seat| &roster.0[seat.0 as usize].info;
    let mut dialable: Vec<Seat> = seats.iter().copied().filter(|&seat| info(seat).is_server()).collect();
    if dialable.is_empty() {
        return seats.iter().copied().min_by_key(|&seat| info(seat).is_stranger()).into_iter().collect();
    }
    dialable.sort_by_key(|&seat| std::cmp::Reverse(info(seat).uplink));
    let bar = info(dialable[(dialable.len() / 8).min(2 * count)]).uplink.0 / 2;
    dialable.sort_by_key(|&seat| {
        let uplink = info(seat).uplink.0;
        // Weak peers fall into bands, each four times slower than the last.
        let band = if uplink >= bar { 0 } else { 1 + (bar / uplink.max(1)).ilog(4) };
        (band, distance(info(seat).contact.id, key))
    });
    dialable
}

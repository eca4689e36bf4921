//! The roster: who is in, and in which group.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize, Serializer};
use swarmstep_tensor::Stage;

use super::branch::Checkpoint;
use super::charter::Charter;
use super::ids::{BytesPerSecond, Contact, Epoch, FileId, InvitationId, PeerId, Seat};
use super::layout::Capacity;

/// The size that groups are kept near.
pub const GROUP_SIZE: usize = 32;
/// See [`group_size`].
const LARGE_SUM_BYTES: u64 = 64 << 20;
/// The most peers in a roster.
pub const MAX_ROSTER: usize = 1 << 15;
/// The most checkpoints in a peer info: the floor, a newer one, and the saved one while that is not the floor.
pub const MAX_INFO_CHECKPOINTS: usize = 3;
/// Groups are made larger rather than left with fewer dialable members than this.
const DIALABLE_PER_GROUP: usize = 3;
/// For how many rosters a leader that held up a round stands at the back of the line.
const DEMOTION: u8 = 64;

/// The size that a run's groups are kept near. Where a sum is large, half as many groups have half as much to encode
/// and send, so that slow uplinks can own more, and an owner receives no more. A lone group has other rules, and is not sought.
/// Small sums are not worth twice the connections.
pub(crate) fn group_size(charter: &Charter, members: usize) -> usize {
    if has_large_sums(charter) { (members / 2).clamp(2 * GROUP_SIZE, 4 * GROUP_SIZE) } else { GROUP_SIZE }
}

/// Whether a group's sum is large, and larger than its members' contributions.
pub(crate) fn has_large_sums(charter: &Charter) -> bool {
    charter.upload_formats().next().is_some() && charter.bytes(Stage::GroupSum) >= LARGE_SUM_BYTES
}

/// What a peer says of itself.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(from = "PackedInfo<Vec<Checkpoint>>")]
pub struct PeerInfo {
    /// Who it is, and where it can be dialled.
    pub contact: Contact,
    /// Its measured uplink; zero until it has been measured, and while it [is spared](Self::is_spared).
    pub uplink: BytesPerSecond,
    /// How fast it takes and sums parts, where it may own chunks of a large sum. Never measured before version 3003.
    pub capacity: Capacity,
    /// The checkpoints that it has on its disk, synced and verified.
    pub checkpoints: Vec<Checkpoint>,
    /// Whether its disk has lately failed or fallen behind, so that others had better be the holders.
    pub disk_failed: bool,
    /// See [`Start::is_capped`](crate::Start::is_capped). Never set before version 3003.
    pub is_capped: bool,
    /// Its invitation, if that may vote.
    pub invitation: Option<InvitationId>,
    /// In its place, if that may not vote and the run is open.
    pub stranger: Option<Stranger>,
    /// How often it has woken in this life. With its id, this shows that a roster was made since it last slept.
    pub wakes: u32,
    /// Until it may go on after a start, what its disk says.
    pub started: Option<Started>,
}

/// See [`PeerInfo::stranger`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stranger {
    /// It has one seat, however many machines it has.
    pub invitation: InvitationId,
    /// Whether the last round waited in vain for its samples. Only its group's leader says that.
    pub has_defaulted: bool,
}

/// [`PeerInfo`] as it is encoded. Its flags share the byte that the first had to itself, so stored seals keep their bytes.
#[derive(Serialize, Deserialize)]
struct PackedInfo<C> {
    contact: Contact,
    uplink: BytesPerSecond,
    checkpoints: C,
    flags: u8,
    invitation: Option<InvitationId>,
    wakes: u32,
    started: Option<Started>,
}

/// A stranger's disk holds nothing for others, so for a stranger this says that it has defaulted.
const HAS_FAILED: u8 = 1;
const IS_STRANGER: u8 = 1 << 1;
const IS_CAPPED: u8 = 1 << 2;
const CAPACITY_SHIFT: u32 = u8::BITS - Capacity::BITS;

impl Serialize for PeerInfo {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let &Self {
            contact,
            uplink,
            capacity,
            ref checkpoints,
            disk_failed,
            is_capped,
            invitation,
            stranger,
            wakes,
            started,
        } = self;
        let flags = [
            (stranger.map_or(disk_failed, |it| it.has_defaulted), HAS_FAILED),
            (stranger.is_some(), IS_STRANGER),
            (is_capped, IS_CAPPED),
        ];
        let flags = flags.into_iter().filter_map(|(is_set, flag)| is_set.then_some(flag)).sum::<u8>();
        let flags = flags | capacity.0 << CAPACITY_SHIFT;
        let invitation = stranger.map(|it| it.invitation).or(invitation);
        PackedInfo { contact, uplink, checkpoints, flags, invitation, wakes, started }.serialize(serializer)
    }
}

impl From<PackedInfo<Vec<Checkpoint>>> for PeerInfo {
    fn from(packed: PackedInfo<Vec<Checkpoint>>) -> Self {
        let PackedInfo { contact, uplink, checkpoints, flags, mut invitation, wakes, started } = packed;
        let has = |flag| flags & flag != 0;
        let stranger = invitation.take_if(|_| has(IS_STRANGER));
        let stranger = stranger.map(|invitation| Stranger { invitation, has_defaulted: has(HAS_FAILED) });
        let disk_failed = has(HAS_FAILED) && stranger.is_none();
        Self {
            contact,
            uplink,
            capacity: Capacity(flags >> CAPACITY_SHIFT),
            checkpoints,
            disk_failed,
            is_capped: has(IS_CAPPED),
            invitation,
            stranger,
            wakes,
            started,
        }
    }
}

/// See [`PeerInfo::started`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "PackedStarted", into = "PackedStarted")]
pub struct Started {
    /// Its high-water mark. No peer that has seen this peer info gives a lower first answer.
    pub mark: Epoch,
    /// Whether the mark is from a branch that has lost, so that nobody should wait for those epochs.
    pub is_off_branch: bool,
    /// Its vote file, unless it cannot write that. [`FileId::UNREAD`] while the reading of its state hangs.
    pub file: Option<FileId>,
}

/// [`Started`] as it is encoded. The flag is the top bit of the mark, so peer infos in stored seals keep their bytes.
#[derive(Serialize, Deserialize)]
struct PackedStarted {
    mark: u64,
    file: Option<FileId>,
}

const OFF_BRANCH: u64 = 1 << 63;

impl From<Started> for PackedStarted {
    fn from(Started { mark, is_off_branch, file }: Started) -> Self {
        Self { mark: mark.0.min(OFF_BRANCH - 1) | if is_off_branch { OFF_BRANCH } else { 0 }, file }
    }
}

impl From<PackedStarted> for Started {
    fn from(PackedStarted { mark, file }: PackedStarted) -> Self {
        Self { mark: Epoch(mark & !OFF_BRANCH), is_off_branch: mark & OFF_BRANCH != 0, file }
    }
}

impl PeerInfo {
    pub(crate) fn is_well_formed(&self) -> bool {
        self.checkpoints.len() <= MAX_INFO_CHECKPOINTS
    }

    /// Whether it has a cap, and leaves the summing and serving to those who have none.
    pub(crate) fn is_spared(&self) -> bool {
        self.is_capped && self.uplink.0 == 0
    }

    /// Whether its disk may have a better state than the one that it has. It is there only for others to call on.
    pub(crate) fn has_unread_disk(&self) -> bool {
        self.started.is_some_and(|started| started.file == Some(FileId::UNREAD))
    }

    /// Whether it has no role, and its word counts only for its own gradient.
    pub fn is_stranger(&self) -> bool {
        self.stranger.is_some()
    }

    /// Whether it can be dialled, and so have any role.
    pub(crate) fn is_server(&self) -> bool {
        self.contact.address.is_some() && !self.is_stranger()
    }

    /// Orders peers by the work that they can take on.
    fn strength(&self) -> ([bool; 3], BytesPerSecond) {
        ([self.is_server(), !self.is_stranger(), self.contact.address.is_some()], self.uplink)
    }
}

/// One line of a roster.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(from = "Line<PeerInfo>")]
pub struct Member {
    /// What it last said of itself.
    pub info: PeerInfo,
    /// Its group. Groups are numbered from 0, and none is empty.
    pub group: u32,
    /// The epoch since which it has been in every roster.
    pub since: Epoch,
    /// For how many more rosters it stands behind the others in line to lead a key. Who failed last stands last.
    ///
    /// It gives no invitation more deciders and no more chunks. So false demotions can only make a liar the leader, and it
    /// then loses that role in the same way.
    pub demoted_for: u8,
    /// The part of that which it has earned itself. Where all share an invitation, only this tells who has had a turn.
    pub failed_for: u8,
    /// Whether it cannot be dialled, and yet every member of its group can reach it.
    pub is_hub: bool,
}

impl Member {
    /// The higher, the further back it stands.
    pub(crate) fn demotion(&self) -> (u8, u8) {
        (self.demoted_for, self.failed_for)
    }
}

/// A member as it is encoded. Demotions and hubs are rare, so they go in the spare bits of the group and otherwise take no room.
#[derive(Serialize, Deserialize)]
struct Line<C> {
    info: C,
    group: u32,
    since: Epoch,
}

const GROUP_BITS: u32 = 16;
/// No roster has enough members to need this bit for their groups.
const HUB: u32 = MAX_ROSTER as u32;

impl Serialize for Member {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let group = self.group | u32::from(u16::from_le_bytes([self.demoted_for, self.failed_for])) << GROUP_BITS;
        let group = group | if self.is_hub { HUB } else { 0 };
        Line { info: &self.info, group, since: self.since }.serialize(serializer)
    }
}

impl From<Line<PeerInfo>> for Member {
    fn from(Line { info, group, since }: Line<PeerInfo>) -> Self {
        let [demoted_for, failed_for] = ((group >> GROUP_BITS) as u16).to_le_bytes();
        Self { info, group: group % HUB, since, demoted_for, failed_for, is_hub: group & HUB != 0 }
    }
}

/// The peers of a round, in the order of their ids.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster(pub Arc<[Member]>);

impl Roster {
    /// This with those who have held up its round demoted, for the next roster to [`succeed`](Self::succeed). The last of
    /// them goes furthest back.
    pub(crate) fn demoting(&self, seats: &[Seat]) -> Self {
        // Whatever a liar has written, those who fail now come to stand behind everybody else, and so do their other keys.
        let most = if seats.is_empty() { DEMOTION } else { DEMOTION - 2 };
        let member = |(member, seat): (&Member, u32)| {
            let [demoted_for, failed_for] = match seats.contains(&Seat(seat)) {
                true => [DEMOTION + u8::from(seats.last() == Some(&Seat(seat))); 2],
                false => [member.demoted_for.min(most), member.failed_for.min(most)],
            };
            Member { demoted_for, failed_for, ..member.clone() }
        };
        Self(self.0.iter().zip(0..).map(member).collect())
    }

    /// [`succeed_in_groups_of`](Self::succeed_in_groups_of) the usual size.
    pub fn succeed(&self, present: impl IntoIterator<Item = PeerInfo>, epoch: Epoch) -> Self {
        self.succeed_in_groups_of(GROUP_SIZE, present, epoch)
    }

    /// The roster that follows this one, given who is present now.
    ///
    /// Peers stay in their group where they can, which keeps connections warm. Taken from the strongest to the
    /// weakest, each layer of as many peers as there are groups gives one to every group. So groups differ by at most
    /// one in size, and little in capacity.
    pub fn succeed_in_groups_of(&self, size: usize, present: impl IntoIterator<Item = PeerInfo>, epoch: Epoch) -> Self {
        let before: BTreeMap<PeerId, &Member> = self.0.iter().map(|member| (member.info.contact.id, member)).collect();
        let mut infos = self.seatable(present);
        let dialable = infos.iter().filter(|info| info.is_server()).count();
        let groups = ((infos.len() + size / 2) / size).min(dialable / DIALABLE_PER_GROUP).max(1);
        infos.sort_by_key(|info| std::cmp::Reverse(info.strength()));

        // An invitation can make new keys, so all its peers share a demotion, one step ahead of the one who earned it.
        let mut shared = BTreeMap::<Option<InvitationId>, u8>::new();
        for member in self.0.iter().filter(|member| member.demoted_for > 0) {
            let most = shared.entry(member.info.invitation).or_default();
            *most = (member.demoted_for - 1).max(*most);
        }

        let mut members = Vec::with_capacity(infos.len());
        let mut sizes = vec![0; groups];
        // Measured speeds jitter, so peers of about the same strength are dealt together, as one tier.
        for tier in tiers(&infos) {
            let level = (members.len() + tier.len()) / groups;
            let mut above_level = (members.len() + tier.len()) % groups;
            above_level -= sizes.iter().filter(|&&size| size > level).count();
            let mut movers = Vec::new();
            for info in tier {
                let old = before.get(&info.contact.id);
                let (since, own) = old.map_or((epoch, 0), |old| (old.since, old.demoted_for));
                let demoted_for = own.max(shared.get(&info.invitation).copied().unwrap_or(0)).saturating_sub(1);
                let failed_for = old.map_or(0, |old| old.failed_for.saturating_sub(1));
                let member =
                    |group| Member { info: info.clone(), group, since, demoted_for, failed_for, is_hub: false };
                match old.map(|old| old.group).filter(|&group| (group as usize) < groups) {
                    Some(group) if sizes[group as usize] < level + usize::from(above_level > 0) => {
                        sizes[group as usize] += 1;
                        above_level -= usize::from(sizes[group as usize] > level);
                        members.push(member(group));
                    }
                    _ => movers.push(member(0)),
                }
            }
            for mover in movers {
                let group = (0..groups).min_by_key(|&group| sizes[group]).expect("there is a group");
                sizes[group] += 1;
                members.push(Member { group: group as u32, ..mover });
            }
        }
        members.sort_by_key(|member| member.info.contact.id);
        Self(members.into())
    }

    /// The newest peer info of each who is `present`. A stranger's invitation has one seat, which stays with its key.
    fn seatable(&self, present: impl IntoIterator<Item = PeerInfo>) -> Vec<PeerInfo> {
        let seated = BTreeSet::from_iter(self.0.iter().map(|member| member.info.contact.id.key));
        let is_seated = |info: &PeerInfo| seated.contains(&info.contact.id.key);
        let (mut trusted, mut strangers) = (BTreeMap::new(), BTreeMap::new());
        let mut defaulters = BTreeSet::new();
        for info in present {
            defaulters.extend(info.stranger.filter(|it| it.has_defaulted).map(|it| it.invitation));
            match info.stranger.map(|it| it.invitation) {
                None => _ = trusted.insert(info.contact.id, info),
                Some(it) if strangers.get(&it).is_some_and(is_seated) && !is_seated(&info) => {}
                Some(it) => _ = strangers.insert(it, info),
            }
        }
        for stranger in strangers.values_mut().filter_map(|info| info.stranger.as_mut()) {
            stranger.has_defaulted = defaulters.contains(&stranger.invitation);
        }
        // One key may have shown the passes of two invitations.
        let mut others = BTreeMap::from_iter(strangers.into_values().map(|info| (info.contact.id, info)));
        others.retain(|id, _| !trusted.contains_key(id));
        trusted.into_values().chain(others.into_values()).take(MAX_ROSTER).collect()
    }

    pub(crate) fn is_well_formed(&self) -> bool {
        let groups: BTreeSet<u32> = self.0.iter().map(|member| member.group).collect();
        (1..=MAX_ROSTER).contains(&self.0.len())
            && groups.last().is_some_and(|&last| last as usize + 1 == groups.len())
            && self.0.iter().all(|member| member.info.is_well_formed())
            && self.0.windows(2).all(|pair| pair[0].info.contact.id < pair[1].info.contact.id)
    }
}

/// Cuts peer infos, sorted strongest first, where dialability or trust changes or the uplink falls below half of the tier's best.
fn tiers(mut infos: &[PeerInfo]) -> impl Iterator<Item = &[PeerInfo]> {
    std::iter::from_fn(move || {
        let (dialable, best) = infos.first()?.strength();
        let alike = |info: &&PeerInfo| info.strength().0 == dialable && info.uplink.0 >= best.0 / 2;
        let (tier, rest) = infos.split_at(infos.iter().take_while(alike).count());
        infos = rest;
        Some(tier)
    })
}

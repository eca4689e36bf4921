//! The short form in which proposals and seals travel: only what their receiver does not know from the parent seal.
//!
//! Nothing rests on it. What is unpacked is checked like any other body, and the votes are on the whole body's hash.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use swarmstep_tensor::Hash;

use super::{
    Ancestry, Ballot, Body, Course, Leases, Proposal, Reference, Seal, SealError, UncheckedProposal, UncheckedSeal,
    Update,
};
use crate::types::bounded;
use crate::types::branch::Lineage;
use crate::types::contribution::{Contribution, MAX_CONTRIBUTIONS, Span, Summary};
use crate::types::ids::{BytesPerSecond, PeerKey, Seat};
use crate::types::keys::Signature;
use crate::types::plan::MAX_DECIDERS;
use crate::types::roster::{MAX_ROSTER, Member, PeerInfo, Roster};

const MAX_EDITS: usize = 2 * MAX_ROSTER;
const MAX_LINES: usize = MAX_CONTRIBUTIONS * MAX_ROSTER;
/// More spans than this would not fit in a message once unpacked.
const MAX_STRETCHES: usize = 1 << 19;

/// One step in going through the parent's roster.
#[derive(Serialize, Deserialize)]
enum Edit {
    Keep(u32),
    Drop(u32),
    /// The next member stays, with this uplink and in this group.
    Amend(BytesPerSecond, u32),
    Add(Box<Member>),
}

#[derive(Serialize, Deserialize)]
enum Contributor {
    /// In the seal's own roster.
    Seated(Seat),
    Gone(PeerKey),
}

/// A contribution, whose tag is the seal's epoch.
#[derive(Serialize, Deserialize)]
struct Line {
    contributor: Contributor,
    spans: u32,
    summary: Summary,
}

/// A span. A peer's sample ids go on from where they were, so the gap is small where the id would be large.
#[derive(Serialize, Deserialize)]
struct Stretch {
    gap: i64,
    samples: u64,
    /// Its state's place among the seal's bases.
    base: u8,
}

/// A body, told as a change to its parent's or to none.
#[derive(Serialize, Deserialize)]
pub(super) struct Changes {
    needs_parent: bool,
    /// Whether its lineage is the parent's, and its ancestry the one that follows from the parent. Neither is then sent.
    inherits: bool,
    /// Whether its course is the parent's, and so is not sent.
    keeps_course: bool,
    /// With no roster and no contributions, and without leases that follow from the parent's, or a reference that is the parent's.
    rest: Body,
    #[serde(deserialize_with = "bounded::list::<MAX_EDITS, _, _, _>")]
    edits: Vec<Edit>,
    /// How many of the lines each group has.
    #[serde(deserialize_with = "bounded::list::<MAX_ROSTER, _, _, _>")]
    groups: Vec<u32>,
    #[serde(deserialize_with = "bounded::list::<MAX_LINES, _, _, _>")]
    lines: Vec<Line>,
    #[serde(deserialize_with = "bounded::list::<MAX_STRETCHES, _, _, _>")]
    stretches: Vec<Stretch>,
}

/// Where each contributor's last span ended.
fn ends(parent: Option<&Proposal>) -> BTreeMap<PeerKey, u64> {
    let contributions = parent.iter().flat_map(|parent| &parent.update).flat_map(Update::contributions);
    contributions.filter_map(|made| Some((made.contributor, made.spans.last()?.samples.end))).collect()
}

fn members(parent: Option<&Proposal>) -> &[Member] {
    parent.map_or(&[], |parent| &parent.roster.0)
}

fn amended(member: &Member, uplink: BytesPerSecond, group: u32) -> Member {
    Member { info: PeerInfo { uplink, ..member.info.clone() }, group, ..*member }
}

fn edits(before: &[Member], after: &[Member]) -> Vec<Edit> {
    let (mut edits, mut before) = (Vec::new(), before.iter().peekable());
    let mut push = |edit| match (edits.last_mut(), edit) {
        (Some(Edit::Keep(count)), Edit::Keep(_)) | (Some(Edit::Drop(count)), Edit::Drop(_)) => *count += 1,
        (_, edit) => edits.push(edit),
    };
    for member in after {
        let order = |old: &Member| old.info.contact.id.cmp(&member.info.contact.id);
        while before.next_if(|old| order(old) == Ordering::Less).is_some() {
            push(Edit::Drop(1));
        }
        push(match before.next_if(|old| amended(old, member.info.uplink, member.group) == *member) {
            Some(old) if old == member => Edit::Keep(1),
            Some(_) => Edit::Amend(member.info.uplink, member.group),
            None => Edit::Add(Box::new(member.clone())),
        });
    }
    edits
}

impl Changes {
    fn of(body: &Proposal, parent: Option<&Proposal>) -> Self {
        let seats = body.roster.0.iter().zip(0..).map(|(member, seat)| (member.info.contact.id.key, Seat(seat)));
        let (seats, mut ends): (BTreeMap<_, _>, _) = (seats.collect(), ends(parent));
        let (mut lines, mut stretches) = (Vec::new(), Vec::new());
        for contribution in body.update.iter().flat_map(Update::contributions) {
            let Contribution { contributor, spans, .. } = contribution;
            let end = ends.entry(*contributor).or_default();
            for Span { samples, state } in spans {
                let base = body.bases.iter().position(|base| base == state).expect("a proposal has been checked") as u8;
                let gap = samples.start.wrapping_sub(std::mem::replace(end, samples.end)) as i64;
                stretches.push(Stretch { gap, samples: samples.end - samples.start, base });
            }
            let contributor =
                seats.get(contributor).map_or(Contributor::Gone(*contributor), |&s| Contributor::Seated(s));
            lines.push(Line { contributor, spans: spans.len() as u32, summary: Summary::of(contribution) });
        }
        let mut rest = Body { roster: Roster::default(), ..(**body).clone() };
        let groups = rest.update.iter_mut().flat_map(|update| std::mem::take(&mut update.groups));
        let groups = groups.map(|group| group.len() as u32).collect();
        let inherits = parent.is_some_and(|it| body.lineage == it.lineage && body.ancestry == it.next_ancestry());
        if inherits {
            (rest.lineage, rest.ancestry) = (Lineage::default(), Ancestry::default());
        }
        let keeps_course = parent.is_some_and(|it| body.course() == it.course());
        if keeps_course {
            rest.eras.course = Course::default();
        }
        if let Some(leases) = rest.eras.leases.as_mut().filter(|_| parent.is_some_and(|it| body.has_next_leases(it))) {
            *leases = leases.left_out();
        }
        if !body.eras.reference.is_empty() && parent.is_some_and(|it| body.eras.reference == it.eras.reference) {
            rest.eras.reference = Reference::left_out();
        }
        let edits = edits(members(parent), &body.roster.0);
        Self { needs_parent: parent.is_some(), inherits, keeps_course, rest, edits, groups, lines, stretches }
    }

    fn roster(&self, mut before: &[Member]) -> Option<Roster> {
        let mut members = Vec::new();
        for edit in &self.edits {
            match *edit {
                Edit::Keep(count) => members.extend_from_slice(before.split_off(..count as usize)?),
                Edit::Drop(count) => _ = before.split_off(..count as usize)?,
                Edit::Amend(uplink, group) => members.push(amended(before.split_off_first()?, uplink, group)),
                Edit::Add(ref member) => members.push((**member).clone()),
            }
        }
        Some(Roster(members.into()))
    }

    fn body(&self, parent: Option<&Proposal>) -> Option<Body> {
        let mut body = Body { roster: self.roster(members(parent))?, ..self.rest.clone() };
        if self.inherits {
            (body.lineage, body.ancestry) = (parent?.lineage.clone(), parent?.next_ancestry());
        }
        if self.keeps_course {
            body.eras.course = parent?.course().clone();
        }
        if body.eras.reference == Reference::left_out() {
            body.eras.reference = parent?.eras.reference.clone();
        }
        let (mut lines, mut stretches, mut ends) = (&self.lines[..], &self.stretches[..], ends(parent));
        let mut contribution = |line: &Line| {
            let contributor = match line.contributor {
                Contributor::Seated(seat) => body.roster.0.get(seat.0 as usize)?.info.contact.id.key,
                Contributor::Gone(key) => key,
            };
            let end = ends.entry(contributor).or_default();
            let span = |stretch: &Stretch| {
                let start = end.wrapping_add_signed(stretch.gap);
                *end = start.checked_add(stretch.samples)?;
                Some(Span { samples: start..*end, state: *body.bases.get(usize::from(stretch.base))? })
            };
            let spans = stretches.split_off(..line.spans as usize)?.iter().map(span).collect::<Option<_>>()?;
            Some(line.summary.contribution(contributor, body.epoch, spans))
        };
        if let Some(update) = &mut body.update {
            let group = |&size: &u32| lines.split_off(..size as usize)?.iter().map(&mut contribution).collect();
            update.groups = self.groups.iter().map(group).collect::<Option<_>>()?;
        }
        if let Some(terms) = body.eras.leases.as_ref().and_then(Leases::terms_if_left_out) {
            body.eras.leases = Some(parent?.next_leases(terms, body.update.as_ref(), &body.roster));
        }
        Some(body)
    }
}

/// A proposal as it travels.
#[derive(Clone, Serialize, Deserialize)]
pub struct PackedProposal {
    changes: Arc<Changes>,
    /// What was packed, until it is encoded. Simulated peers so share one body, and not ten thousand copies.
    #[serde(skip)]
    whole: Option<UncheckedProposal>,
}

impl PackedProposal {
    /// The hash of the seal without which it cannot be unpacked.
    pub fn needs(&self) -> Option<Hash> {
        self.changes.needs_parent.then_some(self.changes.rest.parent)
    }

    /// The whole body, given the seal that it [`needs`](Self::needs).
    pub fn unpack(self, parent: Option<&Seal>) -> Result<UncheckedProposal, SealError> {
        let parent = parent.filter(|_| self.changes.needs_parent);
        if parent.map(|parent| parent.hash()) != self.needs() {
            return Err(SealError::BrokenChain);
        }
        let unpacked = || self.changes.body(parent.map(|parent| &**parent)).map(UncheckedProposal::new);
        self.whole.or_else(unpacked).ok_or(SealError::Malformed)
    }
}

impl fmt::Debug for PackedProposal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "epoch {} on {:.8}", self.changes.rest.epoch, self.changes.rest.parent)
    }
}

impl Proposal {
    /// Its short form, for a receiver that has `known`. That shortens it most if it is the parent.
    pub fn packed(&self, known: Option<&Seal>) -> PackedProposal {
        let parent = known.filter(|known| known.hash() == self.parent).map(|parent| &**parent);
        let changes =
            self.0.0.packed[usize::from(parent.is_some())].get_or_init(|| Arc::new(Changes::of(self, parent)));
        PackedProposal { changes: changes.clone(), whole: Some(self.unchecked()) }
    }
}

/// A seal as it travels.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PackedSeal {
    /// What it says.
    pub proposal: PackedProposal,
    ballot: Ballot,
    #[serde(deserialize_with = "bounded::list::<MAX_DECIDERS, _, _, _>")]
    votes: Arc<[Option<Signature>]>,
}

impl PackedSeal {
    /// See [`PackedProposal::unpack`].
    pub fn unpack(self, parent: Option<&Seal>) -> Result<UncheckedSeal, SealError> {
        Ok(UncheckedSeal { proposal: self.proposal.unpack(parent)?, ballot: self.ballot, votes: self.votes })
    }
}

impl Seal {
    /// See [`Proposal::packed`].
    pub fn packed(&self, known: Option<&Seal>) -> PackedSeal {
        PackedSeal { proposal: self.proposal.packed(known), ballot: self.ballot, votes: self.votes.clone() }
    }
}

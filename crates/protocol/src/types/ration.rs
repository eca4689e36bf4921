//! What a stranger may contribute to one epoch of an open run: so many samples, of rows that are dealt to it alone.
//!
//! Both the stranger and its group's leader work that out from the seals. Without the first limit it could outweigh the
//! others, and without the second it could name their rows, so that their contributions would not count.

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeSet;

use super::charter::Charter;
use super::ids::{InvitationId, PeerKey, Samples};
use super::plan::Plan;
use super::roster::Roster;
use super::seal::{LeaseTerms, Leases, Seal, Update};

/// A stranger counts for at most so many usual peers.
pub(crate) const USUAL_PEERS: u64 = 2;
/// A stream's ids are cut into blocks of this size, one for each invitation. They stay below 2^52, as other peers' do.
const BLOCK_BITS: u32 = 32;
const BLOCKS: u64 = 1 << 20;

/// The most samples of one stranger in an epoch: twice the median trusted contributor's in the `last` update, or twice an
/// even share of the target if that is more.
pub(crate) fn samples(charter: &Charter, plan: &Plan, last: Option<&Update>) -> Samples {
    let mut trusted = BTreeMap::<PeerKey, u64>::new();
    for contribution in last.iter().filter(|_| charter.is_open()).flat_map(|update| update.contributions()) {
        if plan.info_of(&contribution.contributor).is_some_and(|info| !info.is_stranger()) {
            *trusted.entry(contribution.contributor).or_default() += contribution.samples().0;
        }
    }
    let mut trusted = Vec::from_iter(trusted.into_values());
    trusted.sort_unstable();
    let median = trusted.get(trusted.len().saturating_sub(1) / 2).copied().unwrap_or(0);
    // The stranger's own seat counts for more than one here too.
    let target = charter.target.0;
    let even = (USUAL_PEERS * target).div_ceil(plan.roster.0.len() as u64 + USUAL_PEERS - 1);
    let most = (USUAL_PEERS * median).min(USUAL_PEERS * target / (USUAL_PEERS + 1));
    Samples(most.max(even).max(charter.clauses.batch_size.unwrap_or(0)))
}

/// The ids of an invitation's samples, in a run with no data set.
fn block(invitation: InvitationId) -> Range<u64> {
    let first = (invitation.0 % BLOCKS) << BLOCK_BITS;
    first..first + (1 << BLOCK_BITS)
}

/// Where among those a life of one of its machines may begin.
pub(crate) fn first_ids(invitation: InvitationId) -> Range<u64> {
    block(invitation).start..block(invitation).start + (1 << (BLOCK_BITS - 2))
}

/// The ids that each stranger may use in one round.
#[derive(Default)]
pub(crate) struct Deal {
    /// Their leases, if the run has a data set.
    leased: Option<BTreeMap<PeerKey, RangeSet<u64>>>,
}

impl Deal {
    /// A member that a view change has seated goes by the leases that a seal with this roster would have, as it does when it draws.
    pub fn new(charter: &Charter, parent: &Seal, plan: &Plan) -> Self {
        let Some(terms) =
            LeaseTerms::of(charter.rows.filter(|_| charter.is_open()), charter.target, charter.version(), None)
        else {
            return Self::default();
        };
        let mut leased = parent.eras.leases.as_ref().map(|it| by_stranger(it, &parent.roster)).unwrap_or_default();
        if plan.term > 0 {
            for (key, ids) in by_stranger(&parent.next_leases(terms, None, &plan.roster), &plan.roster) {
                leased.entry(key).or_insert(ids);
            }
        }
        Self { leased: Some(leased) }
    }

    /// Whether all these ids are dealt to this machine of this invitation.
    pub fn has(&self, machine: &PeerKey, invitation: InvitationId, ids: &Range<u64>) -> bool {
        match &self.leased {
            Some(leased) => leased.get(machine).is_some_and(|own| own.gaps(ids).next().is_none()),
            None => block(invitation).start <= ids.start && ids.end <= block(invitation).end,
        }
    }
}

/// A stranger's limits in a round.
#[derive(Default)]
pub(crate) struct Ration {
    pub samples: Samples,
    pub deal: Deal,
}

fn by_stranger(leases: &Leases, roster: &Roster) -> BTreeMap<PeerKey, RangeSet<u64>> {
    let strangers = roster.0.iter().filter(|member| member.info.is_stranger());
    let mut leased = BTreeMap::from_iter(strangers.map(|member| (member.info.contact.id.key, RangeSet::new())));
    for (_, holder, ids) in leases.of(0).into_iter().flat_map(|it| it.unused()) {
        let own = holder.and_then(|seat| leased.get_mut(&roster.0[seat.0 as usize].info.contact.id.key));
        own.into_iter().for_each(|own| own.insert(ids.clone()));
    }
    leased
}

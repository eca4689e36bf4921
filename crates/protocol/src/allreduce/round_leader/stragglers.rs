//! Holding a seal back, because it would leave peers two epochs behind (promise 4).
//!
//! Each straggler says why it is behind (its [`Lag`]), and [`hold`] decides. The swarm goes as slowly as its uplinks
//! demand, but a peer whose own link cannot carry an update in an epoch does not set its pace.

use std::time::Duration;

use super::delay_budget::DelayBudget;
use super::entries::Entries;
use super::register::Register;
use crate::runtime::context::Context;
use crate::types::ids::{PeerId, Seat};
use crate::types::plan::Plan;
use crate::types::seal::Seal;
use crate::types::time::{Time, ms};
use crate::types::timing::{CATCH_UP_TIME, HEARTBEAT, SILENCE};
use crate::wire::message::{Lag, Lagging};
use crate::wire::reason::Hold;

/// A view change's round deals its roles before uplinks are measured, so its update spreads slowly. And the next epoch comes
/// soon, since peers have computed ahead all the while.
const GRACE_AFTER_VIEW_CHANGE: Duration = ms(9000);

/// All that decides whether a seal is held back.
#[derive(Clone, Copy, Default)]
struct Situation {
    lagging: Lagging,
    /// Whether some peers have not yet had the time to say that they are behind.
    has_unheard: bool,
    /// Whether a straggler gets the benefit of the doubt, out of this peer's [`DelayBudget`].
    forbears: bool,
    /// The same for a stranger.
    spares_strangers: bool,
    /// How long the round has had its samples, and the longest that it waits on stragglers' word.
    waited: Duration,
    patience: Duration,
    /// How much of that wait any seated straggler is given.
    grace: Duration,
    /// Whether a straggler was starved a moment ago. Its next report may well say so again.
    was_starved: bool,
}

/// Why to hold the seal back, if there is a reason.
fn hold(situation: Situation) -> Option<Hold> {
    let Situation { lagging, has_unheard, forbears, spares_strangers, waited, patience, grace, was_starved } =
        situation;
    match lagging.lag {
        _ if has_unheard => Some(Hold::Unheard),
        _ if waited >= patience => None,
        Some(Lag::Starved) => Some(Hold::Starved),
        Some(Lag::Gaining) => Some(Hold::Gaining),
        Some(Lag::Slow) if was_starved => Some(Hold::Starved),
        _ if lagging.is_seated && waited < grace => Some(Hold::Grace),
        _ if forbears => Some(Hold::Doubt),
        _ => spares_strangers.then_some(Hold::Stranger),
    }
}

pub(super) struct Stragglers {
    grace: Duration,
    pub patience: Duration,
    /// When the round last lacked samples.
    open_at: Time,
    /// When a straggler was last starved.
    starved_at: Option<Time>,
    /// Why the seal is held back, and when that was last decided.
    held: (Option<Hold>, Time),
    /// Whether one has missed an earlier round. Where epochs are shorter than its round trip, it would miss them all.
    pub is_expected: bool,
}

impl Stragglers {
    pub fn new(cx: &Context, plan: &Plan, parent: &Seal) -> Self {
        let follows_view_change = parent.lineage.branch() == parent.round;
        Self {
            grace: if follows_view_change { GRACE_AFTER_VIEW_CHANGE } else { SILENCE },
            patience: patience(plan, cx.charter.bytes(swarmstep_tensor::Stage::Update)),
            open_at: cx.now,
            starved_at: None,
            held: (Some(Hold::Unheard), cx.now),
            is_expected: false,
        }
    }

    /// Notes that the round still lacks samples. Every wait is counted from the last such call.
    pub fn on_open(&mut self, now: Time) {
        self.open_at = now;
    }

    pub fn held(&self) -> Option<Hold> {
        self.held.0
    }

    /// Decides anew, as a leader that began an `age` ago.
    pub fn advance(
        &mut self,
        cx: &Context,
        plan: &Plan,
        (entries, register): (&Entries, &Register),
        (age, has_draft): (Duration, bool),
        delay_budget: &mut DelayBudget,
    ) {
        if let (Some(Hold::Doubt), decided_at) = self.held {
            delay_budget.spend(cx.now, cx.since(decided_at.max(self.open_at + self.grace)));
        }
        // Until the trusted uplinks could have given everybody the last update, honest strangers lack it too.
        let is_spreading = || age < plan.spreading_time(cx.charter.bytes(swarmstep_tensor::Stage::Update));
        if let (Some(Hold::Stranger), decided_at) = self.held
            && !is_spreading()
        {
            delay_budget.spend_on_strangers(cx.now, cx.since(decided_at), plan.servers.len());
        }
        let lagging = Lagging::of(entries.counts().map(|counts| counts.lagging));
        if lagging.lag == Some(Lag::Starved) {
            self.starved_at = Some(cx.now);
        }
        // A member that has not checked in, while its bytes still come, is behind. Or the last seal is still queued to it, or
        // its check-ins are stuck behind its uploads.
        let is_there = |peer| !cx.was_lost(peer) && cx.silence_of(peer) < SILENCE;
        let doubts = || lagging.is_seated || absent(plan, entries, register).any(is_there);
        let situation = Situation {
            lagging,
            has_unheard: age < HEARTBEAT && (self.is_expected || register.heads() < plan.roster.0.len()),
            forbears: plan.has_few_servers() && delay_budget.is_left(cx.now) && doubts(),
            spares_strangers: lagging.lag == Some(Lag::Stranger)
                && has_draft
                && (delay_budget.is_left_for_strangers(cx.now) || is_spreading()),
            waited: cx.since(self.open_at),
            patience: self.patience,
            was_starved: self.starved_at.is_some_and(|at| cx.since(at) < SILENCE),
            grace: self.grace,
        };
        self.held = (hold(situation), cx.now);
    }
}

/// The longest wait, which bounds what a broken peer can cost. It is [`CATCH_UP_TIME`], and four times the time in which the
/// dialable uplinks could give everybody an update.
pub(super) fn patience(plan: &Plan, update_bytes: u64) -> Duration {
    CATCH_UP_TIME + 4 * plan.spreading_time(update_bytes)
}

/// The members of the roster who have checked in nowhere, or only with a leader that has stepped down. Its roll outlives
/// it, but what it said of stragglers does not.
fn absent(plan: &Plan, entries: &Entries, register: &Register) -> impl Iterator<Item = PeerId> {
    let is_unfit = |seat| entries.counts().any(|counts| counts.unfit.contains(&Seat(seat)));
    let members = plan.roster.0.iter().map(|member| member.info.contact.id).zip(0..);
    let is_trusted = |peer: &PeerId| plan.info_of(&peer.key).is_none_or(|info| !info.is_stranger());
    let orphans = register.orphans(|leader| entries.0.get(&leader).is_some_and(|entry| entry.group.is_some()));
    let unlisted = members.filter(move |&(peer, seat)| !register.has(peer) && !is_unfit(seat));
    unlisted.map(|(peer, _)| peer).chain(orphans).filter(is_trusted)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A seal that has waited for so many seconds for this straggler.
    fn waiting(seconds: u64, lag: Lag, is_seated: bool) -> Situation {
        let (lagging, waited) = (Lagging { lag: Some(lag), is_seated }, Duration::from_secs(seconds));
        Situation { lagging, waited, patience: ms(100_000), grace: SILENCE, ..Situation::default() }
    }

    #[test]
    fn a_seal_waits_for_whoever_is_starved_or_gaining_until_its_patience_ends() {
        for is_seated in [false, true] {
            let held = |seconds| [Lag::Starved, Lag::Gaining].map(|lag| hold(waiting(seconds, lag, is_seated)));
            assert_eq!(held(99), [Some(Hold::Starved), Some(Hold::Gaining)]);
            assert_eq!(held(100), [None; 2]);
        }
    }

    #[test]
    fn a_peer_that_is_slow_by_itself_gets_only_the_grace_and_only_if_it_is_seated() {
        let held = [(2, true), (3, true), (0, false)].map(|(waited, seated)| hold(waiting(waited, Lag::Slow, seated)));
        assert_eq!(held, [Some(Hold::Grace), None, None]);
    }

    #[test]
    fn one_slow_report_does_not_end_the_wait_for_the_starved_but_their_arrival_does() {
        let situation = Situation { was_starved: true, ..waiting(30, Lag::Slow, false) };
        assert_eq!(hold(situation), Some(Hold::Starved));
        assert_eq!(hold(Situation { lagging: Lagging::default(), ..situation }), None);
    }

    #[test]
    fn a_seal_waits_for_those_who_may_be_behind_and_have_not_said_so() {
        let nobody = Situation { lagging: Lagging::default(), ..waiting(0, Lag::Slow, false) };
        assert_eq!(hold(nobody), None);
        assert_eq!(hold(Situation { has_unheard: true, ..nobody }), Some(Hold::Unheard));
        assert_eq!(hold(Situation { forbears: true, ..nobody }), Some(Hold::Doubt));
    }
}

//! Judges a played case: no promise broken, and after the calm one history that goes on and that a quorum backs.

use std::collections::BTreeMap;

use crate::check::{self, CALM_S, Limit, Promise, Violation};
use crate::record::{self, Anchored, Entry, Exit, History, Keys, Name};
use crate::sim::{CALM_EPOCHS, Halt, Played};

/// As docs/history.md has it: so many vote, the absent stay rather than leave fewer, and one in so many may be out of date.
const MAX_VOTERS: usize = 32;
const MIN_VOTERS: usize = 4;
const HANDOVER_SHARE: usize = 8;

/// Why a seed fails.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Failure {
    /// The run was cut short.
    #[error("{0}")]
    Halted(Halt),
    /// The first broken promise.
    #[error("{0}")]
    Violated(Violation),
    /// The swarm never got going.
    #[error("no first epoch closed")]
    NeverStarted,
    /// A peer did not go on after the calm.
    #[error("stalled: {peer} applied {applied} epochs from the calm at {calm_s} s to the end at {end_s:.0} s")]
    #[allow(missing_docs)]
    Stalled { peer: Name, applied: u32, calm_s: f64, end_s: f64 },
    /// A peer ended on another history than the swarm.
    #[error("split: {0} ends on another history than the swarm")]
    Split(Name),
    /// No quorum has backed a peer's branch since promise 4 came due.
    #[error("unbacked: {0} ends without a quorum's backing")]
    Unbacked(Name),
    /// The swarm ends at one of the protocol's limits, though the organiser had time for a recovery.
    #[error("stuck: the swarm ends at the limit {0:?}")]
    Stuck(Limit),
    /// The voters have not followed the members, so that a later storm could take the quorum too easily.
    #[error("stale voters: {present} of {voters} are among the {online} peers that are online at the end")]
    StaleVoters {
        /// How many voters are online.
        present: usize,
        /// How many the newest anchor names.
        voters: usize,
        /// How many peers are online.
        online: usize,
    },
    /// The organiser was called only for want of a quorum, and yet a saved checkpoint is gone.
    #[error("given up: a recovery has abandoned the saved checkpoint of epoch {0}, though a peer could go on from it")]
    GivenUp(u64),
    /// An amendment is not in the last history. The organiser stops sending each once it is confirmed.
    #[error("unamended: the last seal has {0} of the amendments, which is not all")]
    Unamended(usize),
    /// A trainer was in step and had the time, and yet its work did not count.
    #[error("left out: {peer} has counted in none of the last {epochs} epochs that it had the time for")]
    #[allow(missing_docs)]
    LeftOut { peer: Name, epochs: u32 },
    /// The storm left nobody, which is the fuzzer's own mistake.
    #[error("nobody is online at the end")]
    Deserted,
}

impl Failure {
    /// The promise that is broken, unless this is a crash or a lack of progress.
    pub fn promise(&self) -> Option<Promise> {
        match self {
            Self::Halted(halt) => halt.cause.promise(),
            Self::Violated(violation) => Some(violation.promise),
            _ => None,
        }
    }
}

pub fn judge(played: &Played, calm_s: f64) -> Result<(), Failure> {
    if let Some(halt) = &played.halt {
        return Err(Failure::Halted(halt.clone()));
    }
    if let Some(violation) = played.report.violations.first() {
        return Err(Failure::Violated(violation.clone()));
    }
    played.report.first_epoch_s.ok_or(Failure::NeverStarted)?;

    let lines = &*record::honest(&played.lines);
    let history = History::of(lines);
    let last = history.last();
    let orders_s = history.orders(f64::MAX).map(|(at_s, _)| at_s);
    let calm_s = orders_s.chain(history.warrants(f64::MAX).map(|(at_s, _)| at_s)).fold(calm_s, f64::max);
    let (mut progress, mut ending) = (BTreeMap::new(), Vec::new());
    for line in lines.iter().filter(|line| line.t >= calm_s) {
        let Some(peer) = &line.peer else { continue };
        let (applied, at, is_backed) = progress.entry(peer).or_insert((0, None, false));
        if let Entry::Applied { backed, .. } | Entry::CaughtUp { backed, .. } | Entry::Backed { on: backed } =
            line.entry
        {
            // Where an update takes long to spread, so does an anchor, and backing lapses between two.
            *is_backed = backed || *is_backed && line.t > calm_s + CALM_S;
        }
        match line.entry {
            Entry::Applied { seal, .. } => (*applied, *at) = (*applied + 1, Some(seal)),
            Entry::CaughtUp { seal, .. } => *at = Some(seal),
            Entry::Offline { how: Exit::End } if *applied < CALM_EPOCHS => {
                return Err(Failure::Stalled { peer: peer.clone(), applied: *applied, calm_s, end_s: line.t });
            }
            Entry::Offline { how: Exit::End } if !last.iter().any(|known| Some(known.sealed.seal) == *at) => {
                return Err(Failure::Split(peer.clone()));
            }
            Entry::Offline { how: Exit::End } => ending.push((peer, *is_backed)),
            _ => {}
        }
    }
    ending.first().ok_or(Failure::Deserted)?;
    if let Some((peer, _)) = ending.iter().find(|(_, is_backed)| !is_backed) {
        return Err(Failure::Unbacked((*peer).clone()));
    }
    // The checker demands saving only of a swarm that is at no limit.
    let until_end = lines.iter().position(|line| line.entry == Entry::Offline { how: Exit::End });
    check::limit_reached(&lines[..until_end.unwrap_or(0)]).map_or(Ok(()), |limit| Err(Failure::Stuck(limit)))?;
    judge_recovery(played, &history)?;
    let amendments = last.last().map_or(0, |known| known.sealed.amendments);
    (amendments == played.amendments).then_some(()).ok_or(Failure::Unamended(amendments))?;
    let strangers = record::strangers(lines);
    let trusted = Vec::from_iter(ending.into_iter().map(|(peer, _)| peer).filter(|peer| !strangers.contains(peer)));
    judge_voters(&history, &Keys::of(lines), &trusted)
}

/// The checker lets a forced order give up a saved checkpoint. One that only has to name new voters must not.
fn judge_recovery(played: &Played, history: &History) -> Result<(), Failure> {
    let order = history
        .orders(f64::MAX)
        .last()
        .filter(|(ordered_s, _)| history.warrants(f64::MAX).all(|(at_s, _)| at_s <= *ordered_s))
        .filter(|_| matches!(played.limit, Some(Limit::NoQuorum | Limit::NoBackedState)));
    let Some((ordered_s, _)) = order else { return Ok(()) };
    let (Some(before), Some(last)) = (newest(history, ordered_s.next_down()), history.last().pop()) else {
        return Ok(());
    };
    let given_up = played.lines.iter().take_while(|line| line.t < ordered_s).find_map(|line| {
        let Entry::Saved { epoch, state, .. } = line.entry else { return None };
        let saved = history.checkpoint(epoch, state)?;
        (history.descends(before.floor, saved) && !history.descends(last.sealed.seal, saved)).then_some(epoch)
    });
    given_up.map_or(Ok(()), |epoch| Err(Failure::GivenUp(epoch)))
}

/// A lost quorum excuses a wait and calls the organiser, so the voters must be as many and as present as is promised.
fn judge_voters(history: &History, keys: &Keys, ending: &[&Name]) -> Result<(), Failure> {
    let Some(anchor) = newest(history, f64::MAX) else { return Ok(()) };
    let present = anchor.voters.iter().filter(|voter| ending.contains(&&voter.0) && keys.is_alive(voter)).count();
    let (voters, online) = (anchor.voters.len(), ending.len());
    // A sole voter seats no second until there is a third.
    let joining = if (voters, present, online) == (1, 1, 2) { 0 } else { online.min(MAX_VOTERS) - present };
    let leaving = (voters - present).saturating_sub(MIN_VOTERS.saturating_sub(online));
    match HANDOVER_SHARE * joining.max(leaving) < voters {
        true => Ok(()),
        false => Err(Failure::StaleVoters { present, voters, online }),
    }
}

fn newest<'a>(history: &History<'a>, until_s: f64) -> Option<&'a Anchored> {
    let anchors = history.anchors(f64::MIN..=until_s).iter().map(|(_, anchor)| *anchor);
    anchors.max_by_key(|anchor| (anchor.era, anchor.number))
}

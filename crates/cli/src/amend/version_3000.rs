//! Amending a run that is at protocol version 3000, or that has amendments from then.
//!
//! That version signs the whole curve for a change to any of its keys, and has no withdrawal: an amendment is taken back by
//! a second one with the old value. Both carry values that nobody meant for that epoch.

use std::mem::discriminant;

use swarmstep_protocol::{Amendment, Change, Epoch};

use super::changes::Mistake;
use super::forecast::Forecast;

/// The `added` amendments for the epoch `from`, in the forms that its peers know.
pub fn translate(run: &Forecast, from: Epoch, added: &[Amendment]) -> Result<Vec<Amendment>, Mistake> {
    // Its peers would skip to that resume from the halt before it.
    let halts_sooner = run.halt().is_some()
        || run.pending().any(|(_, it)| it.from < from && matches!(it.change, Change::Halt(Some(_))));
    if halts_sooner && from > run.run_epoch.next() && added.iter().any(|it| it.change == Change::Halt(None)) {
        return Err(Mistake::NeedsUpgrade);
    }
    let (of_curve, others): (Vec<Amendment>, Vec<_>) = added.iter().partition(|it| it.change.is_of_curve());
    let values = run.with(added).settings_at(from).values();
    let (peak, curve) = (values[0], values[1]);
    let is_peak_new = run.with(&others).settings_at(from).value_of(peak) != Some(peak);
    let changes = is_peak_new.then_some(peak).into_iter().chain((!of_curve.is_empty()).then_some(curve));
    Ok(others.into_iter().chain(changes.map(|change| Amendment { from, change })).collect())
}

/// Checks that no such pending amendment would undo one of the `added`, which the `run` has already.
pub fn check_not_undone(run: &Forecast, added: &[Amendment]) -> Result<(), Mistake> {
    let undoes = |at: usize, later: Amendment, new: &Amendment| match later.change {
        _ if later.from <= new.from => false,
        Change::Curve { .. } => new.change.is_of_curve(),
        Change::Halt(None) => run.speaks_3001() && matches!(new.change, Change::Halt(Some(_))),
        Change::Halt(_) => false,
        change => discriminant(&change) == discriminant(&new.change) && takes_back(run, at),
    };
    let mut undoing = run.pending().filter(|&(at, later)| added.iter().any(|new| undoes(at, later, new)));
    undoing.next().map_or(Ok(()), |(_, later)| Err(Mistake::WouldBeUndone(later.from)))
}

/// Whether the amendment at this place replaced another with the value that would have held without that.
fn takes_back(run: &Forecast, at: usize) -> bool {
    let amendment @ Amendment { from, change } = run.list[at];
    let when_signed = Forecast { list: run.list[..at].into(), ..*run };
    when_signed.pending().any(|(_, other)| other.is_twin_of(&amendment))
        && when_signed.settings_at(Epoch(from.0 - 1)).value_of(change) == Some(change)
}

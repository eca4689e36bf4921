//! When each machine began and finished each of its steps in each epoch.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fmt;

use swarmstep_protocol::Milestone;

use crate::record::{Entry, Line, Name};
use crate::report::{Phase, Phased};
use crate::scenario::Activity;

/// Each begins where the machine's last one ended, unless it says otherwise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Step {
    /// From the last seal.
    Matched,
    /// From the last seal. Of the contributors that the seal counts, as is the next.
    Cut,
    Uploaded,
    /// From the machine's last milestone, or else from the last seal.
    Passed(Milestone),
    /// Of the groups' leaders, from naming the contributions until the owners' vouchers are in.
    Summed,
    /// From the draft until it begins to step.
    Fetched,
    Applied,
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Matched => "found its group",
            Self::Cut => "cut and encoded",
            Self::Uploaded => "uploaded",
            Self::Passed(Milestone::Asked) => "an owner was asked to sum",
            Self::Passed(Milestone::Summed) => "an owner had summed",
            Self::Passed(Milestone::Fed) => "an owner had sent its sums",
            Self::Passed(Milestone::Gathered) => "a keeper had all sums",
            Self::Passed(Milestone::Stepped) => "a keeper had stepped",
            Self::Passed(Milestone::Drafted) => "heard of the draft",
            Self::Passed(Milestone::Fetched) => "had it before the seal",
            Self::Passed(Milestone::Rehearsed) => "a decider had applied it",
            Self::Summed => "its group summed",
            Self::Fetched => "had the update and the seal",
            Self::Applied => "applied the update",
        })
    }
}

pub(super) struct Finish<'a> {
    pub peer: &'a Name,
    pub from_s: f64,
    pub at_s: f64,
}

/// By step, and by the epoch's place in `epochs`. Of a step that a machine takes twice, the first counts.
pub(super) fn finishes<'a>(lines: &'a [Line], epochs: &[Phased]) -> BTreeMap<Step, BTreeMap<usize, Vec<Finish<'a>>>> {
    let of_seal: HashMap<_, _> = epochs.iter().enumerate().map(|(place, epoch)| (epoch.sealed.seal, place)).collect();
    let ids = epochs.iter().map(|epoch| epoch.sealed.contributions.iter().flatten());
    let of_id: HashMap<_, _> = ids.enumerate().flat_map(|(place, ids)| ids.map(move |id| (id, place))).collect();
    let open_at = |t: f64| {
        let place = epochs.partition_point(|epoch| epoch.began_at_s <= t).checked_sub(1)?;
        (t <= epochs[place].began_at_s + epochs[place].length_s()).then_some(place)
    };
    let leads = |line: &'a Line| match line.entry {
        Entry::Grouped { epoch, .. } => Some((line.peer.as_ref()?, epoch)),
        _ => None,
    };
    let leaders: HashSet<(&Name, u64)> = lines.iter().filter_map(leads).collect();

    let (mut all, mut seen) = (BTreeMap::<_, BTreeMap<_, Vec<_>>>::new(), HashSet::new());
    let mut uploads: HashMap<&Name, (usize, f64)> = HashMap::new();
    let mut began_s: HashMap<(&Name, Step), f64> = HashMap::new();
    let mut passed_s: HashMap<(&Name, usize), f64> = HashMap::new();
    for line @ &Line { t, .. } in lines {
        let Some(peer) = &line.peer else { continue };
        let mut finish = |step: Step, place: usize, from_s: f64, at_s: f64| {
            if seen.insert((step, place, peer)) {
                all.entry(step).or_default().entry(place).or_default().push(Finish { peer, from_s, at_s });
            }
        };
        match &line.entry {
            Entry::Doing { activity: Activity::Matching, on: false } => {
                open_at(t).into_iter().for_each(|place| finish(Step::Matched, place, epochs[place].began_at_s, t));
            }
            Entry::Offered(offered) => {
                let Some(&place) = of_id.get(&offered.id) else { continue };
                finish(Step::Cut, place, epochs[place].began_at_s, t);
                uploads.insert(peer, (place, t));
            }
            Entry::Doing { activity: Activity::Contributing, on: false } => {
                uploads.remove(peer).into_iter().for_each(|(place, cut_s)| finish(Step::Uploaded, place, cut_s, t));
            }
            &Entry::Passed { epoch, milestone } => {
                let Some(place) = epochs.iter().position(|it| it.sealed.epoch == epoch) else { continue };
                let from_s = passed_s.insert((peer, place), t).unwrap_or(epochs[place].began_at_s);
                finish(Step::Passed(milestone), place, from_s, t);
            }
            Entry::Doing { activity: Activity::Proposing, on: true } => _ = began_s.insert((peer, Step::Summed), t),
            Entry::Doing { activity: Activity::Proposing, on: false } => {
                let Some(from_s) = began_s.remove(&(peer, Step::Summed)) else { continue };
                let led = open_at(from_s).filter(|place| leaders.contains(&(peer, epochs[*place].sealed.epoch)));
                led.into_iter().for_each(|place| finish(Step::Summed, place, from_s, t));
            }
            Entry::Doing { activity: Activity::Applying, on: true } => _ = began_s.insert((peer, Step::Applied), t),
            Entry::Applied { seal, .. } => {
                let Some(&place) = of_seal.get(seal) else { continue };
                let drafted_s = *epochs[place].ends_at_s.get(&Phase::Drafting).unwrap_or(&epochs[place].began_at_s);
                // A decider has taken the step already, in private.
                let from_s = began_s.remove(&(peer, Step::Applied)).filter(|s| *s >= drafted_s).unwrap_or(t);
                finish(Step::Fetched, place, drafted_s, from_s);
                finish(Step::Applied, place, from_s, t);
            }
            _ => {}
        }
    }
    all
}

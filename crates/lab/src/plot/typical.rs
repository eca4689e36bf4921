//! The typical epoch: when its stages come, and when each class of peer computes, uploads and applies.

use std::collections::{BTreeMap, HashMap};

use crate::record::{Entry, History, Line, Name, class_of};
use crate::report::{Phase, Phased, Spread};
use crate::scenario::Activity;

/// Every time is a median over epochs and peers, in seconds since the seal before.
#[derive(Debug)]
pub(super) struct Typical {
    pub epochs: usize,
    pub staleness: u8,
    pub length_s: f64,
    /// When each phase ends that at least half of the epochs have.
    pub ends_s: BTreeMap<Phase, f64>,
    /// The fastest uplink first.
    pub classes: Vec<Class>,
}

#[derive(Debug, PartialEq)]
pub(super) struct Class {
    pub name: String,
    pub up_mbit: Option<f64>,
    /// When it begins to compute, when it cuts, and when it has uploaded. `None` if it seldom contributes.
    ///
    /// The record has no line for the first. It is when the peer has both cut the contribution before, and applied the
    /// oldest state that it may compute on.
    pub contributing_s: Option<[f64; 3]>,
    pub applied_s: f64,
}

/// When one peer did what for one epoch. Of several contributions, the first counts.
#[derive(Clone, Copy, Default)]
struct Turn {
    cut_at_s: Option<f64>,
    uploaded_at_s: Option<f64>,
    applied_at_s: Option<f64>,
}

impl Typical {
    /// `None` if no peer applied any of the epochs.
    pub fn of(epochs: &[Phased], lines: &[Line], history: &History) -> Option<Self> {
        let staleness = history.start().and_then(|start| start.staleness).unwrap_or(0);
        let began_at_s: HashMap<u64, f64> = epochs.iter().map(|epoch| (epoch.sealed.epoch, epoch.began_at_s)).collect();
        let turns = turns(lines);
        let mut times: BTreeMap<&str, (Vec<[f64; 3]>, Vec<f64>)> = BTreeMap::new();
        for (&(peer, epoch), turn) in &turns {
            let Some((&zero_s, applied_s)) = began_at_s.get(&epoch).zip(turn.applied_at_s) else { continue };
            let (contributing, applied) = times.entry(class_of(peer)).or_default();
            applied.push(applied_s - zero_s);
            let Some(cut_s) = turn.cut_at_s else { continue };
            let earlier = |epochs: u64| turns.get(&(peer, epoch.saturating_sub(epochs))).copied().unwrap_or_default();
            let waited_for = [earlier(1).cut_at_s, earlier(1 + u64::from(staleness)).applied_at_s];
            let from_s = waited_for.into_iter().flatten().reduce(f64::max).unwrap_or(zero_s).min(cut_s);
            let uploaded_s = turn.uploaded_at_s.unwrap_or(cut_s).min(applied_s);
            contributing.push([from_s, cut_s, uploaded_s].map(|at_s| at_s - zero_s));
        }
        let class = |(name, (contributing, applied)): (&str, (Vec<[f64; 3]>, Vec<f64>))| {
            let median_s = |column: usize| contributing.iter().map(|row| row[column]).collect::<Spread>().p50;
            Class {
                name: name.into(),
                up_mbit: up_mbit(lines, name),
                contributing_s: (4 * contributing.len() >= applied.len()).then(|| std::array::from_fn(median_s)),
                applied_s: applied.into_iter().collect::<Spread>().p50,
            }
        };
        let mut classes: Vec<Class> = times.into_iter().map(class).collect();
        classes.sort_by(|a, b| b.up_mbit.unwrap_or(f64::MAX).total_cmp(&a.up_mbit.unwrap_or(f64::MAX)));

        let mut ends: BTreeMap<Phase, Vec<f64>> = BTreeMap::new();
        for (phase, _, until_s) in epochs.iter().flat_map(Phased::spans_s) {
            ends.entry(phase).or_default().push(until_s);
        }
        ends.retain(|_, ends| 2 * ends.len() >= epochs.len());
        let ends_s = ends.into_iter().map(|(phase, ends)| (phase, ends.into_iter().collect::<Spread>().p50)).collect();
        let length_s = epochs.iter().map(Phased::length_s).collect::<Spread>().p50;
        (!classes.is_empty()).then_some(Self { epochs: epochs.len(), staleness, length_s, ends_s, classes })
    }
}

fn turns(lines: &[Line]) -> HashMap<(&Name, u64), Turn> {
    let mut turns: HashMap<(&Name, u64), Turn> = HashMap::new();
    let mut uploading: HashMap<&Name, u64> = HashMap::new();
    for line in lines {
        let Some(peer) = &line.peer else { continue };
        match &line.entry {
            Entry::Offered(offered) => {
                turns.entry((peer, offered.epoch)).or_default().cut_at_s.get_or_insert(line.t);
                uploading.insert(peer, offered.epoch);
            }
            Entry::Doing { activity: Activity::Contributing, on: false } => {
                if let Some(epoch) = uploading.remove(peer) {
                    turns.entry((peer, epoch)).or_default().uploaded_at_s.get_or_insert(line.t);
                }
            }
            Entry::Applied { epoch, .. } => {
                _ = turns.entry((peer, *epoch)).or_default().applied_at_s.get_or_insert(line.t)
            }
            _ => {}
        }
    }
    turns
}

fn up_mbit(lines: &[Line], class: &str) -> Option<f64> {
    lines.iter().find_map(|line| match line.entry {
        Entry::Link { up_mbit, .. } if class_of(line.peer.as_ref()?) == class => Some(up_mbit),
        _ => None,
    })?
}

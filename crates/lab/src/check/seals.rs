//! Checks each seal against what trainers handed in: tags, staleness, distinct samples, the target (promises 1 to 3).

use std::collections::HashSet;

use super::Promise::{DistinctSamples, EpochsAndTags, SameAverage};
use super::{Findings, Gaps};
use crate::record::{self, Digest, Entry, History, Line, Name, Offered, Sealed};

pub(super) fn check(lines: &[Line], history: &History, gaps: &Gaps, findings: &mut Findings) {
    let mut offers = Vec::new();
    let attackers: HashSet<&Name> = record::attackers(lines).map(|(peer, ..)| peer).collect();
    for line in lines {
        match &line.entry {
            Entry::Sealed(sealed) => check_seal(line, sealed, history, gaps, findings),
            // What an attacker offers matters only if a seal counts it.
            Entry::Offered(_) if line.peer.as_ref().is_some_and(|peer| attackers.contains(peer)) => {}
            Entry::Offered(offered) => {
                if history.offer(&offered.id).is_some_and(|(_, first)| first != &**offered) {
                    let evidence = format!("contribution {} was offered before with other contents", offered.id);
                    findings.blame(EpochsAndTags, line, offered.epoch, evidence);
                }
                offers.push((&**offered, line));
            }
            _ => {}
        }
    }
    for (sample, (first, _), (second, line)) in overlaps(&offers) {
        if first.epoch != second.epoch {
            let evidence = format!("sample {sample} was offered under tag {} and tag {}", first.epoch, second.epoch);
            findings.blame(EpochsAndTags, line, second.epoch, evidence);
        }
    }
}

fn check_seal(line: &Line, sealed: &Sealed, history: &History, gaps: &Gaps, findings: &mut Findings) {
    let Sealed { epoch, seal, .. } = *sealed;
    let mut blame =
        |promise, evidence: &str| findings.blame(promise, line, epoch, format!("seal {seal:.8} {evidence}"));
    if history.seal(seal).is_some_and(|first| first.sealed != sealed) {
        return blame(SameAverage, "was reported with two different contents");
    }
    if epoch == 0 {
        if history.start() != Some(sealed) || sealed.is_step() {
            blame(EpochsAndTags, "is at epoch 0, but is not the run's one start");
        }
        return;
    }
    let Some(parent) = sealed.parent.and_then(|parent| history.seal(parent)).map(|known| known.sealed) else {
        return blame(EpochsAndTags, "has no parent in the record");
    };
    if epoch <= parent.epoch || (sealed.is_step() && epoch - parent.epoch != 1) {
        blame(EpochsAndTags, &format!("follows a seal of epoch {}", parent.epoch));
    }
    if !sealed.is_step() {
        if sealed.state != parent.resulting_state() {
            blame(SameAverage, "changes the state without an update");
        }
        return;
    }
    let ids = sealed.contributions.as_deref().unwrap_or_default();
    if !sealed.groups.is_empty() && !sealed.groups.iter().flatten().eq(ids) {
        blame(SameAverage, "sums other contributions in its groups than it counts");
    }
    check_contributions(line, sealed, parent, history, gaps, findings);
}

fn check_contributions(
    line: &Line,
    sealed: &Sealed,
    parent: &Sealed,
    history: &History,
    gaps: &Gaps,
    findings: &mut Findings,
) {
    let mut blame = |promise, peer: Option<&Name>, evidence: String| {
        findings.add(promise, line.t, peer, sealed.epoch, format!("seal {:.8} {evidence}", sealed.seal));
    };
    let Some((target, staleness)) = history.start().and_then(|start| start.target_samples.zip(start.staleness)) else {
        return blame(DistinctSamples, None, "cannot be checked: no epoch-0 line gives the target".into());
    };
    let target = sealed.target_samples.unwrap_or(target);
    // A skip repeats its parent's state, so it makes no gradient older.
    let mut bases: Vec<Digest> = Vec::new();
    for state in history.ancestry(parent.seal).filter_map(|known| known.sealed.resulting_state()) {
        if bases.len() > usize::from(staleness) {
            break;
        }
        bases.extend((bases.last() != Some(&state)).then_some(state));
    }

    // A contribution is cut no earlier than in the epoch before its own.
    let offered_from_s = history.ancestry(parent.seal).take(2).last().map_or(line.t, |known| known.t);
    let listing = sealed.listing.as_ref();

    let (mut counted, mut is_excused) = (Vec::new(), false);
    for (at, id) in sealed.contributions.iter().flatten().enumerate() {
        let Some((peer, offered)) = history.offer(id) else {
            match listing.and_then(|listing| listing.peers.get(at)) {
                Some(peer) if gaps.has_between(peer, offered_from_s, line.t) => is_excused = true,
                _ => blame(DistinctSamples, None, format!("counts {id}, which nobody offered")),
            }
            continue;
        };
        if offered.epoch != sealed.epoch {
            blame(EpochsAndTags, Some(peer), format!("counts {id}, which is tagged {}", offered.epoch));
        }
        if offered.on_states.is_empty() {
            blame(EpochsAndTags, Some(peer), format!("counts {id}, which names no state"));
        }
        if let Some(state) = offered.on_states.iter().find(|state| !bases.contains(state)) {
            let evidence = format!("counts {id}, computed on state {state:.8}, beyond staleness {staleness}");
            blame(EpochsAndTags, Some(peer), evidence);
        }
        counted.push((offered, peer));
    }
    for (sample, (first, _), (second, peer)) in overlaps(&counted) {
        let evidence = format!("counts sample {sample} twice, in {} and in {}", first.id, second.id);
        blame(DistinctSamples, Some(peer), evidence);
    }
    let mut samples: u64 = counted.iter().map(|(offered, _)| offered.sample_count()).sum();
    // Where an offer is lost, the seal's own word for it is all there is, and is held to the same rules.
    if let Some(listing) = listing.filter(|_| is_excused) {
        if let Some(tag) = listing.tags.iter().find(|tag| **tag != sealed.epoch) {
            blame(EpochsAndTags, None, format!("lists a contribution that is tagged {tag}"));
        }
        if let Some(state) = listing.on_states.iter().find(|state| !bases.contains(state)) {
            blame(EpochsAndTags, None, format!("lists a gradient on state {state:.8}, beyond staleness {staleness}"));
        }
        samples = listing.distinct_samples;
        if samples < listing.samples {
            blame(DistinctSamples, None, format!("lists {} samples twice", listing.samples - samples));
        }
    }
    if samples < target {
        blame(DistinctSamples, None, format!("has {samples} samples, below the target of {target}"));
    }
}

type Offer<'a, T> = (&'a Offered, T);

/// For each range of samples that begins inside another: its first sample, the other's offer, and its own.
fn overlaps<'a, T: Copy>(offers: &[Offer<'a, T>]) -> Vec<(u64, Offer<'a, T>, Offer<'a, T>)> {
    let mut ranges: Vec<_> = offers.iter().flat_map(|offer| offer.0.samples.iter().map(|r| (*r, *offer))).collect();
    ranges.retain(|([first, past_last], _)| first < past_last);
    ranges.sort_by_key(|(range, _)| *range);
    let mut found = Vec::new();
    let mut furthest: Option<(u64, Offer<T>)> = None;
    for ([first, past_last], offer) in ranges {
        if let Some((_, other)) = furthest.filter(|(end, _)| first < *end) {
            found.push((first, other, offer));
        }
        if furthest.is_none_or(|(end, _)| past_last > end) {
            furthest = Some((past_last, offer));
        }
    }
    found
}

//! The ledger, through restarts, gaps, branches and long runs.

use std::sync::Arc;

use swarmstep_protocol::{AnchorBody, Epoch, Lineage, PeerKey, Rank, RoundId};
use swarmstep_tensor::Hash;

use super::curves::Curves;
use super::ledger::Ledger;
use super::{EpochRecord, Run, Warning};
use crate::fixtures::{charter, seal};
use crate::net::evaluations::Evaluation;

const ME: PeerKey = PeerKey([1; 32]);
const OTHER: PeerKey = PeerKey([2; 32]);

fn rank(lineage: &Lineage, epoch: u64) -> Rank {
    Rank { rollback: 0, closed: epoch, epoch: Epoch(epoch), branch: lineage.branch(), seal: Hash::default() }
}

fn fork(lineage: &Lineage, name: u8, epoch: u64) -> Lineage {
    lineage.fork(RoundId(Hash([name; 32])), rank(lineage, epoch))
}

/// Enters epochs of ten samples, all from one peer.
fn enter(ledger: &mut Ledger, lineage: &Lineage, epochs: impl IntoIterator<Item = u64>, from: PeerKey) {
    for epoch in epochs {
        ledger.advance(rank(lineage, epoch), lineage, Some((EpochRecord::default(), [(from, 10)].into())));
    }
}

fn begin() -> (Ledger, Lineage) {
    (Ledger::new(Run::default(), ME), fork(&Lineage::default(), 1, 0))
}

#[test]
fn epochs_that_are_replayed_after_a_restart_count_once_and_missed_ones_show_as_a_gap() {
    let (mut ledger, trunk) = begin();
    enter(&mut ledger, &trunk, [1, 2, 3, 2, 3, 4, 9, 10], ME);
    let status = ledger.status();
    assert_eq!((status.samples_counted, status.epochs_seen, status.epochs_closed), (60, 6, 10));
    let gaps: Vec<u64> = status.history.iter().filter(|record| record.after_gap).map(|record| record.epoch).collect();
    assert_eq!(gaps, [9]);
}

#[test]
fn a_restart_from_a_state_of_a_forgotten_or_a_lost_branch_takes_nothing_back() {
    let (mut ledger, trunk) = begin();
    enter(&mut ledger, &trunk, 1..=3, ME);
    let mut lineage = trunk.clone();
    for epoch in 4..=30 {
        // As trimmed to a head, it has only the newest sixteen.
        let (start, first) = if epoch < 19 { (trunk.clone(), 4) } else { (Lineage::default(), epoch - 15) };
        lineage = (first..=epoch).fold(start, |it, at| fork(&it, at as u8, at - 1));
        enter(&mut ledger, &lineage, [epoch], ME);
    }
    for stored in [fork(&trunk, 99, 1), trunk] {
        let mut ledger: Ledger = postcard::from_bytes(&postcard::to_stdvec(&ledger).unwrap()).unwrap();
        enter(&mut ledger, &stored, 2..=3, ME);
        enter(&mut ledger, &lineage, [31], ME);
        assert_eq!((ledger.status().samples_counted, ledger.status().epochs_seen), (310, 31));
    }
}

#[test]
fn the_samples_of_a_discarded_branch_are_taken_back() {
    let (mut ledger, trunk) = begin();
    enter(&mut ledger, &trunk, 1..=3, ME);
    enter(&mut ledger, &fork(&trunk, 2, 3), 4..=6, ME);
    enter(&mut ledger, &trunk, 8..=9, OTHER);
    let status = ledger.status();
    assert_eq!(status.history.iter().map(|record| record.epoch).collect::<Vec<_>>(), [1, 2, 3, 8, 9]);
    assert_eq!(status.contributors.iter().map(|share| share.samples).collect::<Vec<_>>(), [30, 20]);
    assert_eq!(status.samples_counted, 30);
}

#[test]
fn a_loss_that_rises_with_a_new_mixture_of_data_is_no_spike() {
    for (is_mixed_anew, warnings) in [(false, 1), (true, 0)] {
        let (mut ledger, trunk) = begin();
        for epoch in 1..=60 {
            let record = EpochRecord { loss: Some(if epoch > 30 { 3.0 } else { 2.0 }), ..EpochRecord::default() };
            ledger.advance(rank(&trunk, epoch), &trunk, Some((record, [(ME, 10)].into())));
            ledger.mix([1, u16::from(is_mixed_anew && epoch >= 30), 0, 0, 0, 0, 0, 0], epoch);
        }
        assert_eq!(ledger.status().warnings.len(), warnings);
    }
}

/// The winners have left the peer's branch after this epoch, and have since changed view at every epoch up to 30.
fn winners_at(epoch: u64, own: &Lineage, parting: u64) -> Lineage {
    // As trimmed to a head, a lineage has only the newest sixteen.
    let (start, first) =
        if epoch < parting + 16 { (own.clone(), parting + 1) } else { (Lineage::default(), epoch - 15) };
    (first..=epoch).fold(start, |it, at| fork(&it, 100 + at as u8, at - 1))
}

#[test]
fn epochs_before_a_long_gap_are_not_counted_until_its_seals_show_whether_they_were_kept() {
    for (parting, discarded) in [(7, 0), (4, 3)] {
        let (mut ledger, own) = begin();
        let anchor = AnchorBody::genesis(&charter());
        let floor = rank(&own, 2);
        enter(&mut ledger, &own, 1..=7, ME);
        ledger.enter(&anchor, &seal(8, &own, |body| body.floor = floor), false, None, Default::default());
        let mut winners = vec![seal(parting + 1, &winners_at(parting + 1, &own, parting), |_| {})];
        for epoch in parting + 2..=30 {
            let parent = winners[winners.len() - 1].hash();
            winners.push(seal(epoch, &winners_at(epoch, &own, parting), |it| (it.parent, it.floor) = (parent, floor)));
        }
        ledger.enter(&anchor, &winners.pop().unwrap(), false, None, Default::default());
        let mut ledger: Ledger = postcard::from_bytes(&postcard::to_stdvec(&ledger).unwrap()).unwrap();
        let status = ledger.status();
        assert_eq!((status.samples_counted, status.warnings), (20, vec![Warning::Unproved { epochs: 5 }]));

        assert_eq!(winners.iter().rev().map(|seal| ledger.enter_earlier(seal)).sum::<u64>(), discarded);
        let status = ledger.status();
        assert_eq!((status.samples_counted, status.warnings), (10 * parting, Vec::new()));
        assert!(status.history.iter().map(|record| record.epoch).eq(1..=parting));
    }
}

#[test]
fn a_long_rollback_leaves_no_undone_epoch_in_the_history_or_the_totals() {
    // A peer that was away for long has a lineage that no longer tells where the histories parted.
    for (later_branches, kept) in [(0, vec![1, 2, 3, 4, 5]), (200, vec![])] {
        let (mut ledger, trunk) = begin();
        enter(&mut ledger, &trunk, 1..=720, OTHER);
        let resumed = match later_branches {
            0 => fork(&trunk, 2, 5),
            _ => (2..later_branches).fold(Lineage::default(), |it, name| fork(&it, name, 720)),
        };
        for closed in 6..=8 {
            let rank = Rank { rollback: 1, closed, ..rank(&resumed, closed + 715) };
            ledger.advance(rank, &resumed, Some((EpochRecord::default(), [(ME, 10)].into())));
        }
        let status = ledger.status();
        let epochs = Vec::from_iter(status.history.iter().map(|record| record.epoch));
        assert_eq!(epochs, [kept, vec![721, 722, 723]].concat());
        assert_eq!((status.epochs_seen, status.samples_seen, status.samples_counted), (3, 30, 30));
    }
}

#[test]
fn a_discarded_branch_whose_shares_are_forgotten_leaves_no_sample_in_the_totals() {
    let (mut ledger, trunk) = begin();
    enter(&mut ledger, &trunk, 1..=3, ME);
    let lost = fork(&trunk, 2, 3);
    for epoch in 4..=300 {
        let shares = (100..200).map(|key| (PeerKey([key; 32]), 1)).collect();
        ledger.advance(rank(&lost, epoch), &lost, Some((EpochRecord::default(), shares)));
    }
    enter(&mut ledger, &trunk, 301..=302, ME);
    let status = ledger.status();
    assert_eq!(Vec::from_iter(status.history.iter().map(|record| record.epoch)), [1, 2, 3, 301, 302]);
    assert_eq!((status.epochs_seen, status.samples_seen, status.contributor_count), (2, 20, 1));
}

#[test]
fn a_long_run_keeps_a_bounded_history_that_spans_it_and_exact_totals() {
    let (mut ledger, trunk) = begin();
    enter(&mut ledger, &trunk, (1..=20_001).filter(|&epoch| epoch != 777), ME);
    let status = ledger.status();
    assert!(status.history.len() <= 1000);
    assert!(status.history.windows(2).all(|pair| (1..=65).contains(&(pair[1].epoch - pair[0].epoch))));
    assert!(status.history[0].epoch <= 64);
    assert_eq!(status.history.iter().filter(|record| record.after_gap).count(), 1);
    assert_eq!((status.epochs_seen, status.samples_counted), (20_000, 200_000));
}

#[test]
fn a_volunteers_peers_are_ranked_as_one() {
    let (mut ledger, trunk) = begin();
    enter(&mut ledger, &trunk, 1..=2, ME);
    enter(&mut ledger, &trunk, 3..=4, PeerKey([3; 32]));
    enter(&mut ledger, &trunk, 5..=7, OTHER);
    ledger.name(|key| (*key != OTHER).then(|| "ada".into()));
    let ranking: Vec<_> = ledger.status().contributors.into_iter().map(|it| (it.name, it.samples, it.own)).collect();
    assert_eq!(ranking, [(Some("ada".into()), 40, true), (None, 30, false)]);
}

fn evaluate(ledger: Ledger, name: &str, lineage: &Lineage, epochs: impl IntoIterator<Item = u64>) -> Ledger {
    let mut ledger = Arc::new(ledger);
    for epoch in epochs {
        ledger.evaluate(name, Evaluation { rank: rank(lineage, epoch), loss: 1.0 });
    }
    Arc::unwrap_or_clone(ledger)
}

fn evaluated(ledger: &Ledger, name: &str) -> Vec<u64> {
    ledger.status().held_out[name].iter().map(|point| point.epoch).collect()
}

#[test]
fn held_out_losses_show_once_and_only_for_this_peers_history() {
    let (mut ledger, trunk) = begin();
    let branch = fork(&trunk, 2, 3);
    enter(&mut ledger, &trunk, 1..=3, ME);
    enter(&mut ledger, &branch, 4..=6, ME);
    let mut ledger = evaluate(evaluate(ledger, "ada", &trunk, [2, 2, 4]), "ada", &branch, [5, 7]);
    assert_eq!(evaluated(&ledger, "ada"), [2, 5]);
    enter(&mut ledger, &trunk, 8..=9, OTHER);
    assert_eq!(evaluated(&evaluate(ledger, "ada", &branch, [5]), "ada"), [2]);
}

#[test]
fn held_out_losses_take_bounded_room_and_cover_the_whole_run() {
    let (mut ledger, trunk) = begin();
    enter(&mut ledger, &trunk, [5000], ME);
    let ledger = (1..100).fold(ledger, |ledger, epoch| evaluate(ledger, &epoch.to_string(), &trunk, [epoch]));
    let ledger = evaluate(ledger, "ada", &trunk, 100..=5000);
    let epochs = evaluated(&ledger, "ada");
    assert_eq!((ledger.status().held_out.len(), epochs.len(), epochs[0], epochs[499]), (8, 500, 100, 5000));
    assert!(epochs.windows(2).all(|pair| pair[1] - pair[0] <= 20));
}

#[test]
fn a_ledger_that_was_stored_without_curves_opens() {
    let (mut ledger, trunk) = begin();
    enter(&mut ledger, &trunk, 1..=3, ME);
    let (whole, curves) = (postcard::to_stdvec(&ledger).unwrap(), postcard::to_stdvec(&Curves::default()).unwrap());
    let opened: Ledger = postcard::from_bytes(whole.strip_suffix(&curves[..]).unwrap()).unwrap();
    assert_eq!(opened.status(), ledger.status());
}

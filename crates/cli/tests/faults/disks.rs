//! Disks that are empty, old, corrupt, torn or full, and donors that serve wrong bytes.

use swarmstep_lab::record::{Entry, Exit, History, Keys, Line};
use swarmstep_lab::scenario::Deed;
use swarmstep_lab::sim::{Mischief, Trick};
use swarmstep_protocol::Refusal;

use crate::absences::{Restart, last_return_s};
use crate::play;
use crate::run::{Absence, Run};

played_both_ways! {
    a_peer_with_an_empty_disk_catches_up_before_it_contributes: "disk-empty",
    a_peer_with_a_new_key_catches_up_and_takes_its_old_keys_place_as_a_voter: "disk-new-key",
    a_peer_with_an_old_disk_catches_up_before_it_contributes: "disk-old",
    a_corrupt_state_is_refused_and_never_served: "disk-corrupt",
    a_torn_disk_loses_neither_the_mark_nor_the_chain: "disk-torn",
    a_peer_with_a_full_disk_confirms_nothing_and_holds_nobody_up: "disk-full",
}

fn announced(line: &Line) -> Option<u64> {
    if let Entry::Applied { epoch, .. } | Entry::CaughtUp { epoch, .. } = line.entry { Some(epoch) } else { None }
}

/// Gives the victims, of whom there must be `count`.
fn assert_caught_up_first(run: &Run, how: Exit, count: usize) -> Vec<Absence<'_>> {
    let victims: Vec<_> = run.absences().into_iter().filter(|absence| absence.how == how).collect();
    assert_eq!(victims.len(), count);
    for absence in &victims {
        let is_work = |line: &&Line| matches!(line.entry, Entry::Offered(_)) || announced(line).is_some();
        let first = run.lines_of(absence.peer, &absence.after_s()).find(is_work).unwrap();
        let was_at = run.lines_of(absence.peer, &absence.before_s()).filter_map(announced).max().unwrap();
        assert!(matches!(first.entry, Entry::CaughtUp { epoch, .. } if epoch >= was_at), "{first:?} after {was_at}");
        assert!(run.has_counted(absence.peer, &absence.after_s()), "{absence:?} never counts again");
    }
    assert_eq!(run.refusals(Refusal::WrongChunk).next(), None, "somebody served wrong bytes");
    victims
}

fn a_peer_with_an_empty_disk_catches_up_before_it_contributes(run: &Run) {
    assert_caught_up_first(run, Exit::Wipe, 6);
    crate::audit::assert_folders_agree_with_the_record(run, &[]);
}

fn a_peer_with_a_new_key_catches_up_and_takes_its_old_keys_place_as_a_voter(run: &Run) {
    assert_caught_up_first(run, Exit::Empty, 4);
    let (history, keys) = (History::of(&run.lines), Keys::of(&run.lines));
    let (_, newest) = history.anchors(f64::MIN..=f64::MAX).last().unwrap();
    // The voters change only when an eighth of them would, so one of ten may be out of date.
    assert!(newest.voters.iter().filter(|voter| keys.is_alive(voter)).count() >= 9, "{newest:?}");
}

fn a_peer_with_an_old_disk_catches_up_before_it_contributes(run: &Run) {
    assert_caught_up_first(run, Exit::Restore, 3);
    assert_eq!(run.report.epochs_discarded, 0);
    crate::audit::assert_folders_agree_with_the_record(run, &[]);
}

fn a_corrupt_state_is_refused_and_never_served(run: &Run) {
    for absence in assert_caught_up_first(run, Exit::Corrupt, 3) {
        let refusal = Entry::Refused { reason: Refusal::DamagedState.to_string() };
        let is_verdict = |line: &&Line| line.entry == refusal || matches!(line.entry, Entry::Stored { .. });
        let verdict = run.lines_of(absence.peer, &absence.after_s()).find(is_verdict);
        assert_eq!(verdict.map(|line| &line.entry), Some(&refusal), "{absence:?}");
    }
    assert!(Restart::at(run, last_return_s(run)).saved > 0);
}

fn a_torn_disk_loses_neither_the_mark_nor_the_chain(run: &Run) {
    let holders = &assert_caught_up_first(run, Exit::Tear, 3)[..2];
    for absence in holders {
        assert!(run.refusals(Refusal::DamagedState).any(|line| line.peer.as_ref() == Some(absence.peer)));
    }
    crate::audit::assert_folders_agree_with_the_record(run, &[]);
}

fn a_peer_with_a_full_disk_confirms_nothing_and_holds_nobody_up(run: &Run) {
    let changes = |wanted| {
        let is_change =
            move |line: &&Line| matches!(line.entry, Entry::Disturbed { deed: Deed::Fill, on, .. } if on == wanted);
        run.lines.iter().filter(is_change)
    };
    assert_eq!(changes(true).count(), 3);
    for (filled, freed) in changes(true).zip(changes(false)) {
        // What was written just before the disk filled up may be announced just after.
        let (peer, full_s) = (filled.peer.as_ref().unwrap(), filled.t + 3.0..freed.t);
        let mark = run.lines_of(peer, &(f64::MIN..full_s.start)).filter_map(announced).max().unwrap();
        for line in run.lines_of(peer, &full_s) {
            let confirmed = if let Entry::Stored { epoch, .. } = line.entry { Some(epoch) } else { announced(line) };
            assert!(confirmed.is_none_or(|epoch| epoch <= mark + 1), "{line:?} with a full disk, after epoch {mark}");
        }
        assert!(run.sealed(&full_s) >= 3, "{}", run.report);
        assert!(run.has_counted(peer, &(freed.t..f64::MAX)), "{peer} never counts again");
    }
}

/// Connections are encrypted, so the lab cannot make a real peer lie. The node's own tests have one that does.
#[test]
fn a_donor_that_serves_wrong_bytes_is_caught_and_passed_over() {
    let liars = Mischief { trick: Trick::WrongBytes, machines: vec![0, 1, 2], during_s: 0.0..f64::MAX };
    for run in play::simulated("lying-donor", &[], vec![liars]) {
        let absences = run.absences();
        let is_catching_up = |line: &Line| {
            let mut ours = absences.iter().filter(|absence| Some(absence.peer) == line.peer.as_ref());
            ours.any(|absence| {
                let is_back = absence.during_s.end < line.t;
                is_back && run.lines_of(absence.peer, &(absence.during_s.end..line.t)).all(|l| announced(l).is_none())
            })
        };
        assert!(run.refusals(Refusal::WrongChunk).any(is_catching_up));
        assert!(absences.iter().all(|absence| run.has_counted(absence.peer, &absence.after_s())));
    }
}

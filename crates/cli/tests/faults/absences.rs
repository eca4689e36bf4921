//! Most of the swarm, all of it, or its founders going away.

use std::collections::BTreeSet;

use swarmstep_lab::record::{Entry, Exit, History, Line, Sealed};

use crate::run::Run;

played_both_ways! {
    the_last_peer_trains_alone_and_the_others_join_it_again: "exodus",
    a_swarm_that_was_killed_loses_one_epoch_at_most: "blackout-kill",
    a_swarm_that_quit_goes_on_where_it_left_off: "blackout-quit",
    the_swarm_outlives_everybody_in_the_invitation: "founders-gone",
    a_saved_checkpoint_gets_new_holders_as_its_holders_leave: "holders-leave",
    a_restart_costs_no_download_where_every_peer_keeps_a_journal: "restart-journal",
}

fn a_restart_costs_no_download_where_every_peer_keeps_a_journal(run: &Run) {
    let restart = Restart::at(run, 77.0);
    assert!(restart.from.epoch + 1 >= restart.mark, "{}", run.report);
    // One download would have some donor of the six send 11 MB.
    assert!(run.report.catch_up_s.count == 9 && run.report.state_sent_mb.max < 11.0, "{}", run.report);
}

#[test]
fn nor_does_it_with_adamw_and_small_updates_simulated() {
    let adamw = ["run.padding_mb=22", "run.padding_optimizer=adamw", "run.codec=rot1-1"];
    for run in crate::play::simulated("restart-journal", &adamw, Vec::new()) {
        a_restart_costs_no_download_where_every_peer_keeps_a_journal(&run);
    }
}

/// What became of a swarm that was all switched off at once.
pub struct Restart<'a> {
    /// The last seal of the final history from before.
    pub from: &'a Sealed,
    /// The first from afterwards.
    pub next: &'a Sealed,
    /// The highest epoch that anybody had announced.
    pub mark: u64,
    /// The newest checkpoint that anybody had called saved.
    pub saved: u64,
}

impl<'a> Restart<'a> {
    /// Insists that nothing that was saved is lost. `back_s` is when the swarm was switched on again.
    pub fn at(run: &'a Run, back_s: f64) -> Self {
        let history = History::of(&run.lines);
        let kept = history.last();
        let resumed = kept.iter().position(|known| known.t > back_s).unwrap();
        let (mut mark, mut saved) = (0, 0);
        for line in run.lines.iter().take_while(|line| line.t < back_s) {
            match line.entry {
                Entry::Applied { epoch, .. } | Entry::CaughtUp { epoch, .. } => mark = mark.max(epoch),
                Entry::Saved { epoch, state, .. } => {
                    let is_kept = kept.iter().any(|known| known.sealed.resulting_state() == Some(state));
                    assert!(is_kept, "the saved checkpoint of epoch {epoch} is not on the final history");
                    saved = saved.max(epoch);
                }
                _ => {}
            }
        }
        let (from, next) = (kept[resumed - 1].sealed, kept[resumed].sealed);
        assert!(from.epoch >= saved);
        Self { from, next, mark, saved }
    }
}

/// When everybody was last switched on again.
pub fn last_return_s(run: &Run) -> f64 {
    run.absences().last().unwrap().during_s.end
}

fn the_last_peer_trains_alone_and_the_others_join_it_again(run: &Run) {
    let absences = run.absences();
    assert_eq!((absences.len(), run.survivors().count()), (9, 7));
    let back_s = absences.iter().map(|absence| absence.during_s.end).fold(f64::MAX, f64::min);
    let alone_s = absences[0].during_s.start + 1.0..back_s;
    assert!(run.sealed(&alone_s) >= 2, "{}", run.report);
    assert!(run.survivors().all(|peer| run.has_counted(peer, &(back_s..f64::MAX))));
}

fn a_swarm_that_was_killed_loses_one_epoch_at_most(run: &Run) {
    let [early, late] = [run.absences()[0].during_s.end, last_return_s(run)].map(|back_s| Restart::at(run, back_s));
    assert!(late.saved > 0, "the second blackout is meant to follow a saved checkpoint");
    for Restart { from, next, mark, .. } in [early, late] {
        assert!(from.epoch + 1 >= mark, "it was at epoch {mark}, and went on from {}", from.epoch);
        assert!(from.epoch >= mark || !next.is_step(), "no skip from {} to {mark}", from.epoch);
    }
    crate::audit::assert_folders_agree_with_the_record(run, &[]);
}

fn a_swarm_that_quit_goes_on_where_it_left_off(run: &Run) {
    let Restart { from, mark, saved, .. } = Restart::at(run, last_return_s(run));
    assert!(saved > 0 && from.epoch >= mark, "it was at epoch {mark}, and went on from {}", from.epoch);
}

fn the_swarm_outlives_everybody_in_the_invitation(run: &Run) {
    let founders = run.lines.iter().filter(|line| matches!(line.entry, Entry::Link { bootstrap: true, .. }));
    let founders: BTreeSet<_> = founders.filter_map(|line| line.peer.as_ref()).collect();
    assert_eq!((founders.len(), run.survivors().count()), (4, 8));
    assert!(run.survivors().all(|peer| !founders.contains(peer)));
    assert!(Restart::at(run, last_return_s(run)).saved > 0);
}

fn a_saved_checkpoint_gets_new_holders_as_its_holders_leave(run: &Run) {
    let stored = |line: &Line| if let Entry::Stored { epoch, .. } = line.entry { Some(epoch) } else { None };
    let mut copied = 0;
    for absence in run.absences() {
        assert!(matches!(absence.how, Exit::Kill | Exit::Wipe));
        let held = run.lines_of(absence.peer, &absence.before_s()).filter_map(stored).max().unwrap();
        // Those who were chosen first write theirs as the epoch closes, so a copy is one that comes after the next.
        let next = run.lines.iter().find(|l| matches!(l.entry, Entry::Applied { epoch, .. } if epoch > held + 1));
        let since_s = next.map_or(f64::MAX, |line| line.t).max(absence.during_s.start);
        let later: Vec<u64> = run.lines.iter().filter(|line| line.t > since_s).filter_map(stored).collect();
        // A holder that leaves sooner than that can be replaced sooner too, by a peer beyond the first five.
        let mut storers = BTreeSet::new();
        let copies = run.lines.iter().filter(|line| stored(line) == Some(held) && storers.insert(&line.peer));
        let is_copied = copies.skip(5).any(|line| line.t > absence.during_s.start);
        assert!(next.is_none() || is_copied || later.iter().any(|epoch| *epoch >= held), "nobody replaced {absence:?}");
        copied += usize::from(later.contains(&held));
    }
    assert!(copied >= 2, "only {copied} holders were replaced before the next checkpoint");
}

//! What a node says of itself, beside what its seals say.

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpListener;

use swarmstep_node::Ed25519Verifier;
use swarmstep_node::disk::{MARK_FILES, read_seals, vouch_for_running, withdraw_claim};
use swarmstep_node::status::{Phase, Wait, Warning};
use swarmstep_node::{Config, JoinError, Status, StopError};
use swarmstep_protocol::Note;

use crate::toy::{Volunteer, allow_two_voters, founder, newcomer, non_voter, organiser, status_when, until_voters};

#[test]
fn the_status_agrees_with_the_seals_and_outlives_a_restart() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let first = Volunteer::start(founder(folders[0].path()));
    let second = Volunteer::start(newcomer(folders[1].path(), first.node.listen_address()));
    let (handle, swarm) = (second.node.handle(), first.node.listen_address());
    let live = status_when(&handle, |status| {
        status.contributor_count == 2 && status.traffic.expected_monthly_bytes.is_some() && status.peers_online == 2
    });
    assert!(live.trains && live.traffic.sent_bytes > live.run.update_bytes && live.traffic.received_bytes > 0);
    assert!(live.history.iter().any(|record| record.duration_s.is_some()));
    second.leave();

    let left = handle.status();
    assert_eq!(left.phase, Phase::Stopped);
    let mut samples = BTreeMap::<String, u64>::new();
    for seal in read_seals(folders[1].path()).unwrap().0 {
        let seal = organiser("toy").charter().check(seal.unwrap(), &Ed25519Verifier).unwrap();
        for contribution in seal.update.iter().flat_map(|update| update.contributions()) {
            *samples.entry(contribution.contributor.to_string()).or_default() += contribution.samples().0;
        }
    }
    assert_eq!(
        left.contributors.iter().map(|share| (share.peer.clone(), share.samples)).collect::<BTreeMap<_, _>>(),
        samples
    );
    assert_eq!(left.samples_counted, samples[&left.peer]);
    let kept = Status::from_folder(folders[1].path()).unwrap();
    assert_eq!((&kept.history, kept.traffic.month_bytes), (&left.history, left.traffic.month_bytes));

    let second = Volunteer::start(newcomer(folders[1].path(), swarm));
    let back = status_when(&second.node.handle(), |status| status.samples_counted > left.samples_counted);
    assert_eq!(back.history[0], left.history[0]);
    assert!(back.traffic.month_bytes > left.traffic.month_bytes);
    second.leave();
    first.leave();
}

fn last_announced(peer: &Volunteer) -> Option<u64> {
    let epoch = |note| match note {
        Note::Applied { epoch, .. } | Note::CaughtUp { epoch, .. } => Some(epoch.0),
        _ => None,
    };
    peer.notes.try_iter().filter_map(epoch).last()
}

#[test]
fn a_peer_that_cannot_write_its_mark_says_so_and_shows_no_epoch_that_it_has_not_announced() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let first = Volunteer::start(founder(folders[0].path()));
    let (folder, swarm) = (folders[1].path(), first.node.listen_address());
    let second = Volunteer::start(newcomer(folder, swarm));
    let handle = second.node.handle();
    status_when(&handle, |status| status.samples_counted > 0);

    // No file can be written, or renamed, to where a folder is.
    let mark = folder.join(MARK_FILES[0]);
    status_when(&handle, |_| fs::remove_file(&mark).and_then(|()| fs::create_dir(&mark)).is_ok());
    let stuck = status_when(&handle, |status| status.warnings.contains(&Warning::CannotMark));
    let later = status_when(&handle, |status| status.swarm_epoch > stuck.swarm_epoch + 2);
    let announced = last_announced(&second);
    assert_eq!((stuck.epoch, later.epoch), (announced, announced));
    second.leave();
    assert_eq!((handle.status().epoch, Status::from_folder(folder).unwrap().epoch), (announced, announced));

    fs::remove_dir(&mark).unwrap();
    let second = Volunteer::start(newcomer(folder, swarm));
    let back = status_when(&second.node.handle(), |status| status.epoch.is_some());
    assert!(back.epoch >= announced && !back.warnings.contains(&Warning::CannotMark), "{back:?}");
    // This is what a kill would leave, and the epoch at which it last left is now too old to show.
    assert_eq!(Status::from_folder(folder).unwrap().epoch, None);
    second.leave();
    first.leave();
}

#[test]
fn a_peer_whose_branch_loses_shows_how_many_epochs_it_discarded() {
    let folders = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let first = Volunteer::start(founder(folders[0].path()));
    let mut loser = Volunteer::start(non_voter(folders[1].path(), first.node.listen_address()));
    status_when(&loser.node.handle(), |status| status.backed_epoch.is_some());
    let handle = first.node.handle();
    first.leave();
    let parted_at = handle.status().swarm_epoch;
    // The only voter comes back on another port, and has forgotten where the other is.
    fs::remove_file(folders[0].path().join("addresses")).unwrap();
    let listen = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let mut winner = Volunteer::start(Config { listen, public_address: Some(listen), ..founder(folders[0].path()) });
    for side in [&mut loser, &mut winner] {
        side.until(|seal| seal.epoch.0 >= parted_at + 4);
    }
    let bootstrap = vec![loser.node.listen_address()];
    let bridge = Volunteer::start(Config { bootstrap, ..non_voter(folders[2].path(), listen) });
    let status = status_when(&loser.node.handle(), |status| status.epochs_discarded > 0);

    let noted = |note| if let Note::Discarded { epochs } = note { Some(epochs) } else { None };
    let epochs = loser.notes.iter().find_map(noted).unwrap();
    assert!(epochs >= 3 && status.epochs_discarded == epochs, "{epochs}, {status:?}");
    status_when(&loser.node.handle(), |status| status.warnings.contains(&Warning::Discarded { epochs }));
    assert_eq!(winner.node.handle().status().epochs_discarded, 0);
    [winner, loser, bridge].into_iter().for_each(Volunteer::leave);
}

#[test]
fn a_peer_without_a_vote_waits_for_the_only_voter_says_so_and_is_backed_once_that_is_back() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let first = Volunteer::start(founder(folders[0].path()));
    let (folder, swarm) = (folders[1].path(), first.node.listen_address());
    let mut second = Volunteer::start(non_voter(folder, swarm));
    status_when(&second.node.handle(), |status| status.backed_epoch.is_some() && status.samples_counted > 0);
    let epoch = second.until(|_| true).0.epoch;
    second.until(|seal| seal.epoch.0 > epoch.0 + 8);
    [second, first].into_iter().for_each(Volunteer::leave);

    let second = Volunteer::start(non_voter(folder, swarm));
    // It says so while it is still looking, and what it lacks once it has found nobody.
    assert_eq!(status_when(&second.node.handle(), |status| status.waiting.is_some()).waits_for, Some(Wait::Swarm));
    let waiting = status_when(&second.node.handle(), |status| status.waits_for != Some(Wait::Swarm));
    assert_eq!(waiting.waits_for, Some(Wait::Quorum { present: 0, needed: 1, voters: 1, goes_on: false }));
    assert_eq!((waiting.phase, waiting.epoch, waiting.backed_epoch), (Phase::Waiting, None, None));

    withdraw_claim(folders[0].path()).unwrap();
    let first = Volunteer::start(Config { listen: swarm, public_address: Some(swarm), ..founder(folders[0].path()) });
    let unclaimed = Some(Wait::Claim { is_own: false, goes_on: false });
    let waiting = status_when(&second.node.handle(), |status| status.waits_for == unclaimed || status.epoch.is_some());
    assert_eq!((waiting.phase, waiting.epoch, waiting.backed_epoch), (Phase::Waiting, None, None));
    assert!(vouch_for_running(folders[0].path()).unwrap());
    let back = status_when(&second.node.handle(), |status| status.backed_epoch.is_some());
    assert!(back.waiting.is_none() && back.epoch > Some(epoch.0 + 8), "{back:?}");
    [second, first].into_iter().for_each(Volunteer::leave);
}

#[test]
fn what_is_saved_is_shown_also_by_a_peer_that_has_left_and_never_for_an_epoch_before_it() {
    let folders = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let mut first = Volunteer::start(founder(folders[0].path()));
    let (handle, swarm, start) = (first.node.handle(), first.node.listen_address(), first.until(|_| true).0);
    let others = [1, 2].map(|index| Volunteer::start(newcomer(folders[index].path(), swarm)));
    let saved = status_when(&handle, |status| status.saved.is_some()).saved;
    let later = first.until(|seal| Some(seal.epoch.0) >= saved).0;
    assert_eq!((handle.saved_before(&start), handle.saved_before(&later)), (None, saved));
    others.into_iter().chain([first]).for_each(Volunteer::leave);
    let (left, kept) = (handle.status(), Status::from_folder(folders[0].path()).unwrap());
    assert!(kept.saved >= saved && kept.saved == left.saved && left.backed_epoch.is_none(), "{kept:?}, {left:?}");
}

#[test]
fn a_second_copy_of_the_first_peer_with_other_voters_is_warned_of_as_a_conflict() {
    allow_two_voters();
    let folders = [(); 5].map(|()| tempfile::tempdir().unwrap());
    let side = |at: usize| {
        let first = Volunteer::start(founder(folders[at].path()));
        let config = newcomer(folders[at + 1].path(), first.node.listen_address());
        let second = Volunteer::start(Config { public_address: Some(config.listen), ..config });
        until_voters(&[folders[at].path(), folders[at + 1].path()], 2);
        [first, second]
    };
    let sides = [side(0), side(2)];
    let [one, other] = sides.each_ref().map(|side| side[1].node.listen_address());
    let bridge = Volunteer::start(Config { bootstrap: vec![other], ..non_voter(folders[4].path(), one) });
    let mut peers: Vec<Volunteer> = sides.into_iter().flatten().chain([bridge]).collect();
    let is_warned = |peer: &Volunteer| peer.node.handle().status().warnings.contains(&Warning::Conflict);
    status_when(&peers[0].node.handle(), |_| peers.iter().any(is_warned));
    // If both have met the same peer by now, the later copy has left for that reason.
    let copy = peers.remove(2).node;
    copy.handle().leave();
    assert!(matches!(copy.wait(), Ok(()) | Err(StopError::Join(JoinError::Copy))));
    peers.into_iter().for_each(Volunteer::leave);
}

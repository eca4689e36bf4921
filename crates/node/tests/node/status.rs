//! What a node says of itself, beside what its seals say.

use std::collections::BTreeMap;
use std::fs;

use swarmstep_node::Ed25519Verifier;
use swarmstep_node::disk::{MARK_FILES, read_seals};
use swarmstep_node::status::{Phase, Warning};
use swarmstep_node::{Config, Status};
use swarmstep_protocol::Note;

use crate::toy::{Volunteer, charter, founder, newcomer, status_when};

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
        let seal = seal.unwrap().check(&charter("toy"), &Ed25519Verifier).unwrap();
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
    let mut sides = [0, 1].map(|side| Volunteer::start(founder(folders[side].path())));
    for side in &mut sides {
        side.until(|seal| seal.closed >= 3);
    }
    let [one, other] = sides.each_ref().map(|side| side.node.listen_address());
    let bridge = Volunteer::start(Config { bootstrap: vec![other], ..newcomer(folders[2].path(), one) });
    let has_lost = |side: &&Volunteer| side.node.handle().status().epochs_discarded > 0;
    status_when(&bridge.node.handle(), |_| sides.iter().any(|side| has_lost(&side)));

    let loser = sides.iter().find(has_lost).unwrap();
    let noted = |note| if let Note::Discarded { epochs } = note { Some(epochs) } else { None };
    let epochs = loser.notes.try_iter().find_map(noted).unwrap();
    let status = loser.node.handle().status();
    assert!(epochs >= 3 && status.epochs_discarded == epochs, "{epochs}, {status:?}");
    assert!(status.warnings.contains(&Warning::Discarded { epochs }), "{status:?}");
    sides.into_iter().chain([bridge]).for_each(Volunteer::leave);
}

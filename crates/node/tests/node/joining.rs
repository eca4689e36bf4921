//! Peers that start from an invitation and a folder, and what they are told when that cannot work.

use std::net::{SocketAddr, TcpListener};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use swarmstep_node::status::{Phase, Wait};
use swarmstep_node::trust::{Notice, Organiser, Place};
use swarmstep_node::{Config, Invitation, JoinError, Node, StartError, StopError, deliver, disk};
use swarmstep_protocol::{Charter, PeerKey, Seal};
use tempfile::tempdir;

use crate::toy::{
    Toy, Volunteer, allow_two_voters, charter, founder, invitation, invited, newcomer, organiser, status_when,
    until_voters,
};

fn refusal(config: Config) -> JoinError {
    match Node::start(config, None::<Toy>, ()).err().expect("it started") {
        StartError::Join(error) if error.to_string().lines().count() == 1 => error,
        other => panic!("{other}"),
    }
}

fn through(name: &str, peer: SocketAddr) -> Invitation {
    invitation("toy", name).with_peers([peer.into()])
}

fn counts(seal: &Seal, peer: PeerKey) -> bool {
    seal.update.iter().flat_map(|update| update.contributions()).any(|it| it.contributor == peer)
}

/// Follows `peer` until an epoch counts its samples and `other`'s.
fn train_together(peer: &mut Volunteer, other: &Volunteer) {
    let keys = [peer.node.id().key, other.node.id().key];
    peer.until(|seal| keys.iter().all(|key| counts(seal, *key)));
}

fn revoke(name: &str, at: SocketAddr) -> bool {
    let organiser = organiser("toy");
    let revocation = organiser.revoke(invitation("toy", name).volunteer().key);
    let notice = Notice { run: organiser.charter().run(), revocation, earlier: Vec::new(), peers: vec![at.into()] };
    deliver(&notice, &[]).unwrap()[0].1.is_ok()
}

fn ending(peer: Volunteer) -> Result<(), StopError> {
    let (tell, told) = std::sync::mpsc::channel();
    std::thread::spawn(move || tell.send(peer.node.wait()));
    told.recv_timeout(crate::toy::PATIENCE).expect("it never stopped")
}

fn assert_expelled(peer: Volunteer, name: &str) {
    let ended = ending(peer);
    assert!(matches!(ended, Err(StopError::Join(JoinError::Revoked(whom))) if whom.as_str() == name));
}

fn copy_files(from: &Path, to: &Path) {
    std::fs::create_dir(to).unwrap();
    for name in [disk::INVITATION_FILE, "charter", "revocations"] {
        std::fs::copy(from.join(name), to.join(name)).unwrap();
    }
}

#[test]
fn a_newcomer_gets_the_charter_by_a_host_name_and_later_needs_none_of_the_invitations_peers() {
    let home = tempdir().unwrap();
    let (first, folder) = (Volunteer::start(founder(&home.path().join("first"))), home.path().join("ben"));
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let named: Place = format!("localhost:{}", first.node.listen_address().port()).parse().unwrap();
    let mut ben = Volunteer::start(invited(
        &folder,
        invitation("toy", "ben").with_peers([silent.local_addr().unwrap().into(), named]),
    ));
    assert_eq!(disk::read_charter(&folder).unwrap().as_ref(), Some(&*charter("toy")));
    // Ben's other machine, on the same invitation.
    let config = newcomer(&home.path().join("laptop"), first.node.listen_address());
    let laptop = Volunteer::start(Config { public_address: Some(config.listen), ..config });
    train_together(&mut ben, &laptop);
    assert_eq!(ben.node.handle().volunteer_of(&first.node.id().key).unwrap().name.as_str(), "ada");
    first.leave();
    ben.leave();

    // On another port, so that it is Ben who has to find the laptop. The first peer's vote is needed, but the address
    // that the invitation names stays dead.
    let ports = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let [listen, elsewhere] = ports.map(|port| port.local_addr().unwrap());
    let first = Volunteer::start(Config { listen: elsewhere, ..invited(&home.path().join("first"), None) });
    let mut ben = Volunteer::start(Config { listen, ..invited(&folder, None) });
    train_together(&mut ben, &laptop);
    first.leave();
    laptop.leave();
    ben.leave();
}

#[test]
#[cfg(target_os = "linux")] // Elsewhere loopback may have only one address.
fn the_peer_that_invitations_name_comes_back_from_an_empty_disk() {
    allow_two_voters();
    let home = tempdir().unwrap();
    // No other test listens on this host, so none can answer in the first peer's place.
    let (host, folder) = (([127, 0, 0, 6], 0).into(), home.path().join("ben"));
    let first =
        Volunteer::start(Config { listen: host, public_address: Some(host), ..founder(&home.path().join("first")) });
    let named = first.node.listen_address();
    let ben = Volunteer::start(newcomer(&folder, named));
    until_voters(&[&folder], 2);
    first.leave();

    let emptied = invited(&home.path().join("emptied"), invitation("toy", "ada").with_peers([named.into()]));
    let config = Config { listen: named, search_patience: Duration::from_secs(10), ..emptied };
    let failure = Node::start(config, None::<Toy>, ()).err();
    ben.leave();
    assert!(failure.is_none(), "a member runs and knows its address, and yet: {failure:?}");
}

#[test]
#[cfg(target_os = "linux")] // Elsewhere loopback may have only one address.
fn the_named_peer_that_has_lost_its_folder_joins_the_history_that_is_saved() {
    let home = tempdir().unwrap();
    // No other test listens on this host either.
    let (host, at) = (([127, 0, 0, 7], 0).into(), |name: &str| home.path().join(name));
    let first = Volunteer::start(Config { listen: host, public_address: Some(host), ..founder(&at("first")) });
    let (named, old_key) = (first.node.listen_address(), first.node.id().key);
    let mut others = ["ben", "cleo", "dan"].map(|name| Volunteer::start(invited(&at(name), through(name, named))));
    until_voters(&[&at("ben"), &at("cleo"), &at("dan")], 4);
    let (before, _) = others[0].until(|seal| seal.closed >= 2);
    first.leave();

    // It even has the first weights, from which it could begin again.
    let config = invited(&at("emptied"), through("ada", named));
    let mut emptied =
        Volunteer::start(Config { listen: named, initial_state: Some(crate::toy::initial_state()), ..config });
    assert_ne!(emptied.node.id().key, old_key);
    assert!(emptied.until(|_| true).0.closed >= before.closed);
    train_together(&mut emptied, &others[0]);
    others.into_iter().chain([emptied]).for_each(Volunteer::leave);
}

#[test]
fn a_copy_of_a_running_peers_folder_leaves_and_says_why() {
    let home = tempdir().unwrap();
    let (mut first, at) = (Volunteer::start(founder(&home.path().join("first"))), |name| home.path().join(name));
    let mut ben = Volunteer::start(newcomer(&at("ben"), first.node.listen_address()));
    train_together(&mut ben, &first);
    std::fs::create_dir(at("copy")).unwrap();
    for name in [disk::IDENTITY_FILE, disk::INVITATION_FILE, "charter"] {
        std::fs::copy(at("ben").join(name), at("copy").join(name)).unwrap();
    }
    assert!(matches!(ending(Volunteer::start(invited(&at("copy"), None))), Err(StopError::Join(JoinError::Copy))));
    assert_ne!(ben.node.handle().status().phase, Phase::Leaving);
    train_together(&mut first, &ben);
    [first, ben].into_iter().for_each(Volunteer::leave);
}

#[test]
fn one_of_two_voters_that_finds_nobody_says_so_and_answers_once_the_other_is_back() {
    allow_two_voters();
    let home = tempdir().unwrap();
    let (first_folder, folder) = (home.path().join("first"), home.path().join("ben"));
    let first = Volunteer::start(founder(&first_folder));
    let mut ben = Volunteer::start(newcomer(&folder, first.node.listen_address()));
    until_voters(&[&first_folder, &folder], 2);
    let (before, _) = ben.until(|seal| seal.closed >= 1);
    ben.leave();
    first.leave();
    let mut ben = Volunteer::start(invited(&folder, None));
    let waiting =
        status_when(&ben.node.handle(), |status| status.waiting.is_some() && status.waits_for != Some(Wait::Swarm));
    assert_eq!(waiting.waits_for, Some(Wait::Quorum { present: 1, needed: 2, voters: 2, goes_on: false }));
    assert!(waiting.waiting.as_ref().is_some_and(|it| it.ends_with("Away: ada")), "{waiting:?}");
    assert_eq!((waiting.phase, waiting.epoch), (Phase::Waiting, None));
    let config = invited(&first_folder, invitation("toy", "ada").with_peers([ben.node.listen_address().into()]));
    let first = Volunteer::start(Config { public_address: Some(config.listen), ..config });
    let (resumed, _) = ben.until(|_| true);
    assert!(resumed.epoch >= before.epoch);
    ben.leave();
    first.leave();
}

#[test]
fn with_go_on_alone_one_of_two_voters_that_finds_nobody_says_so_and_then_trains_alone_unbacked() {
    allow_two_voters();
    let home = tempdir().unwrap();
    let office = Organiser::with_secret([1; 32], Arc::new(Charter { go_on_alone: true, ..(*charter("toy")).clone() }));
    let invite = |name: &str| office.invite(&name.parse().unwrap(), 0);
    let (first_folder, folder) = (home.path().join("first"), home.path().join("ben"));
    let (charter, invitation) = (Some(office.charter().clone()), Some(invite("ada")));
    let first = Volunteer::start(Config { charter, invitation, ..founder(&first_folder) });
    let mut ben = Volunteer::start(invited(&folder, invite("ben").with_peers([first.node.listen_address().into()])));
    until_voters(&[&folder], 2);
    let (before, _) = ben.until(|seal| seal.closed >= 1);
    ben.leave();
    first.leave();
    let mut ben = Volunteer::start(invited(&folder, None));
    let waiting =
        status_when(&ben.node.handle(), |status| status.waiting.is_some() && status.waits_for != Some(Wait::Swarm));
    assert_eq!(waiting.waits_for, Some(Wait::Quorum { present: 1, needed: 2, voters: 2, goes_on: true }));
    assert_eq!((waiting.phase, waiting.epoch), (Phase::Waiting, None));
    let (resumed, _) = ben.until(|seal| seal.closed >= before.closed);
    ben.until(|seal| seal.closed > resumed.closed);
    let alone = ben.node.handle().status();
    assert!(alone.backed_epoch.is_none() && alone.waiting.is_none(), "{alone:?}");
    ben.leave();
}

#[test]
fn a_newcomer_who_reaches_nobody_is_told_where_it_tried() {
    let (home, silent) = (tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let closed = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let (folder, places) = (home.path().join("new"), vec![silent.local_addr().unwrap().into(), closed.into()]);
    let config = invited(&folder, invitation("toy", "ben").with_peers(places.clone()));
    let search_patience = Duration::from_secs(10);
    assert_eq!(refusal(swarmstep_node::Config { search_patience, ..config }), JoinError::NoRoute(places));
    assert_eq!(refusal(invited(&folder, None)), JoinError::NoInvitation(folder.clone()));
    assert!(!folder.exists());
}

#[test]
fn an_invitation_to_another_run_or_from_another_organiser_is_wrong() {
    let home = tempdir().unwrap();
    let (first, folder) = (Volunteer::start(founder(&home.path().join("first"))), home.path().join("new"));
    let home_made = Organiser::new(charter("toy")).invite(&"eve".parse().unwrap(), 0);
    for invitation in [invitation("other", "eve"), home_made] {
        let config = invited(&folder, invitation.with_peers([first.node.listen_address().into()]));
        assert_eq!(refusal(config), JoinError::WrongInvitation);
        assert!(!folder.exists());
    }
    first.leave();
}

#[test]
fn a_revocation_handed_to_one_peer_expels_a_volunteer_from_a_training_swarm_for_good() {
    let home = tempdir().unwrap();
    let at = |name: &str| home.path().join(name);
    let mut first = Volunteer::start(founder(&at("first")));
    let door = first.node.listen_address();
    let [ben, cleo, mut eve] =
        ["ben", "cleo", "eve"].map(|name| Volunteer::start(invited(&at(name), through(name, door))));
    // So the three who are not revoked are a quorum, which Cleo needs when she returns.
    until_voters(&[&at("first"), &at("ben"), &at("cleo")], 4);
    let mut asleep = Volunteer::start(invited(&at("asleep"), through("eve", door)));
    train_together(&mut eve, &ben);
    asleep.until(|_| true);
    asleep.leave();
    cleo.leave();

    assert!(revoke("eve", ben.node.listen_address()));
    // What a power cut would leave at the moment of the confirmation.
    copy_files(&at("ben"), &at("after the cut"));
    assert_expelled(eve, "eve");
    train_together(&mut first, &ben);

    let revoked = JoinError::Revoked("eve".parse().unwrap());
    assert_eq!(refusal(invited(&at("eve"), None)), revoked);
    assert_expelled(Volunteer::start(invited(&at("asleep"), None)), "eve");
    // Cleo was off at the time.
    let mut cleo = Volunteer::start(invited(&at("cleo"), None));
    train_together(&mut cleo, &ben);
    [first, ben, cleo].into_iter().for_each(Volunteer::leave);
    for folder in ["first", "after the cut", "cleo"] {
        let alone = Volunteer::start(invited(&at(folder), None));
        assert_eq!(refusal(invited(&at("new key"), through("eve", alone.node.listen_address()))), revoked, "{folder}");
        alone.leave();
    }
}

#[test]
fn the_revoked_volunteers_own_peer_cannot_confirm_a_delivery() {
    let home = tempdir().unwrap();
    let first = Volunteer::start(founder(home.path()));
    assert!(!revoke("ada", first.node.listen_address()));
    assert_expelled(first, "ada");
}

#[cfg(unix)]
#[test]
fn a_peers_secrets_are_for_its_owner_alone() {
    use std::os::unix::fs::MetadataExt;
    let home = tempdir().unwrap();
    Volunteer::start(founder(home.path())).leave();
    for name in [disk::IDENTITY_FILE, disk::INVITATION_FILE] {
        assert_eq!(home.path().join(name).metadata().unwrap().mode() & 0o777, 0o600);
    }
}

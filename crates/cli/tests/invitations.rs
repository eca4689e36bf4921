//! `swarmstep invite` and `swarmstep revoke`, against a running peer.

use std::fs;
use std::net::TcpListener;
use std::path::Path;
use std::process::{Command, Output};
use std::time::Instant;

use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::standin::StandIn;
use swarmstep_node::{Config, Invitation, JoinError, NoTrainer, Node, StartError, find_invitation};
use swarmstep_organiser::office::{KEY_FILE, Office, OfficeError};
use swarmstep_protocol::Charter;
use tempfile::{TempDir, tempdir};

fn charter() -> Charter {
    let file = Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/demo.toml"));
    let scenario = Scenario::load(file, &["run.staleness=0".into()]).unwrap();
    let stand_in = StandIn::new(1, 0.0, scenario.run.padding_optimizer);
    stand_in.charter(&scenario.run, &stand_in.initial_state(), swarmstep_node::disk::public_key([2; 32]))
}

/// An organiser's folder, and the first peer, whose address is in it.
fn run() -> (TempDir, Node) {
    let home = tempdir().unwrap();
    let (office, peer) = (Office::found(home.path(), charter(), &[]).unwrap(), home.path().join("first"));
    office.prepare_peer(&peer, &"organiser".parse().unwrap()).unwrap();
    let config = Config { listen: ([127, 0, 0, 1], 0).into(), ..Config::new(peer, None) };
    let node = Node::start(config, None::<swarmstep_lab::standin::StandInTrainer>, ()).unwrap();
    fs::write(home.path().join("peers"), format!("localhost:{}\n", node.listen_address().port())).unwrap();
    (home, node)
}

fn swarmstep(folder: &Path, arguments: &[&str]) -> Output {
    Command::new(env!("CARGO_BIN_EXE_swarmstep")).current_dir(folder).args(arguments).output().unwrap()
}

fn printed(output: Output) -> String {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

fn complaint(output: Output) -> String {
    assert_eq!(output.status.code(), Some(2));
    String::from_utf8(output.stderr).unwrap()
}

fn is_welcome(invitation: &str) -> bool {
    match Node::charter(&mut Config::new(tempdir().unwrap().path(), invitation.parse::<Invitation>().unwrap())) {
        Ok(fetched) => *fetched == charter(),
        Err(StartError::Join(JoinError::Revoked(_))) => false,
        Err(other) => panic!("{other}"),
    }
}

/// Invites without reaching a peer, and so without delivering any revocation. The invitation names the usual peers.
fn invite_while_offline(home: &Path, name: &str) -> String {
    let invitation: Invitation =
        printed(swarmstep(home, &["invite", name, "--peer", "127.0.0.1:1", "--vouch"])).parse().unwrap();
    invitation.with_peers(Office::open(home).unwrap().peers_or(&[]).unwrap()).to_string()
}

fn invite_list(folder: &Path, list: &str, options: &[&str]) -> String {
    fs::write(folder.join("list.csv"), list).unwrap();
    printed(swarmstep(folder, &[&["invite", "--from", "list.csv"], options].concat()))
}

#[test]
fn a_name_is_revoked_as_the_sheet_has_it_and_stays_so_in_other_capitals() {
    let (home, _peer) = run();
    let rows = cells(&invite_list(home.path(), "name\nAda\n\"O\u{2019}Brien, Pat\"\n", &[]), b',');
    assert!(complaint(swarmstep(home.path(), &["revoke", "pat"])).contains("do you mean \"O'Brien Pat\"?"));
    assert!(is_welcome(&rows[1][1]));
    printed(swarmstep(home.path(), &["revoke", "O\u{2019}BRIEN, Pat"]));
    assert!(!is_welcome(&rows[1][1]));
    assert_eq!(printed(swarmstep(home.path(), &["invite", "ada"])).trim(), rows[0][1]);
    let rows = invite_list(home.path(), "name\nADA\no'brien pat\nBen\n", &[]);
    assert!(rows.lines().count() == 2 && rows.contains("Ben"), "{rows}");
}

#[test]
fn a_revocation_that_reached_nobody_is_not_called_done_and_the_next_command_delivers_it() {
    let (home, _peer) = run();
    for (name, command) in [("ada", "invite ada"), ("ben", "invite cleo"), ("dan", "revoke cleo"), ("eve", "recover")] {
        let leaked = printed(swarmstep(home.path(), &["invite", name]));
        complaint(swarmstep(home.path(), &["revoke", name, "--peer", "127.0.0.1:1"]));
        let is_revoking = || printed(swarmstep(home.path(), &["volunteers"])).contains("revoking");
        assert!(is_revoking() && is_welcome(&leaked));
        // A search gives a peer two seconds, and the command says so if none has answered in that time.
        let said = || String::from_utf8(swarmstep(home.path(), &Vec::from_iter(command.split(' '))).stderr).unwrap();
        let began = Instant::now();
        while said().contains("MAY NOT BE IN FORCE") {
            assert!(began.elapsed().as_secs() < 60, "`{command}` never reaches the peer");
        }
        assert!(!is_revoking() && !is_welcome(&leaked), "{command}");
    }
}

#[test]
fn a_list_whose_invitations_were_never_written_is_invited_by_the_same_command() {
    let (home, _peer) = run();
    invite_list(home.path(), "name\nAda\n", &[]);
    fs::write(home.path().join("list.csv"), "name\nAda\nBen\n").unwrap();
    let (_, closed_pipe) = std::io::pipe().unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_swarmstep"));
    command.current_dir(home.path()).args(["invite", "--from", "list.csv"]).stdout(closed_pipe).output().unwrap();
    let again = || cells(&invite_list(home.path(), "name\nAda\nBen\n", &[]), b',');
    assert!(matches!(&again()[..], [row] if row[0] == "Ben" && is_welcome(&row[1])));
    assert!(again().is_empty());
}

#[test]
fn an_invitation_that_cannot_be_written_is_not_listed() {
    let (home, _peer) = run();
    for file in ["no-such-folder/ada.txt", "peers"] {
        complaint(swarmstep(home.path(), &["invite", "ada", "--out", file]));
        assert!(!printed(swarmstep(home.path(), &["volunteers"])).contains("ada"));
    }
}

/// The backup may lack a volunteer whose name differs only in capitals, whom an earlier release has invited since.
#[test]
fn a_backup_revokes_the_name_as_it_is_spelt_and_says_that_a_namesake_stays() {
    let (home, _peer) = run();
    let namesakes = printed(swarmstep(home.path(), &["invite", "alex"]));
    let backup = back_up(home.path());
    let said = String::from_utf8(swarmstep(backup.path(), &["revoke", "Alex"]).stderr).unwrap();
    assert!(is_welcome(&namesakes) && said.contains("\"alex\" has an invitation of their own, WHICH STAYS"), "{said}");
}

#[test]
fn a_backup_asks_the_swarm_about_every_row_of_a_list() {
    let (home, _peer) = run();
    let list = String::from_iter(["name\n".into()].into_iter().chain((0..300).map(|at| format!("v{at}\n"))));
    invite_list(home.path(), &list, &[]);
    let backup = back_up(home.path());
    printed(swarmstep(home.path(), &["revoke", "v298"]));
    let rows = cells(&invite_list(backup.path(), &list, &["--renew"]), b',');
    assert!(rows.len() == 299 && rows.iter().all(|row| row[0] != "v298"));
}

#[test]
fn the_list_of_peers_is_read_as_windows_editors_save_it() {
    let (home, _peer) = run();
    let text = format!("\u{feff}{}", fs::read_to_string(home.path().join("peers")).unwrap().replace('\n', "\r\n"));
    for bytes in [text.encode_utf16().flat_map(u16::to_le_bytes).collect(), text.into_bytes()] {
        fs::write(home.path().join("peers"), bytes).unwrap();
        assert!(is_welcome(&printed(swarmstep(home.path(), &["invite", "ada"]))));
    }
}

#[test]
fn a_peer_that_has_missed_its_own_revocation_cannot_confirm_the_next() {
    let (home, _first) = run();
    printed(swarmstep(home.path(), &["invite", "eve"]));
    let (office, folder) = (Office::open(home.path()).unwrap(), home.path().join("mal"));
    let invitation = office.prepare_peer(&folder, &"mal".parse().unwrap()).unwrap().with_peers(Vec::new());
    drop(office);
    printed(swarmstep(home.path(), &["revoke", "mal"]));
    let config = Config { listen: ([127, 0, 0, 1], 0).into(), ..Config::new(folder, invitation) };
    let mal = Node::start(config, None::<NoTrainer>, ()).unwrap();
    let (place, line) =
        (mal.listen_address().to_string(), printed(swarmstep(home.path(), &["revoke", "eve", "--offline"])));
    assert!(complaint(swarmstep(home.path(), &["revoke", "eve", "--peer", &place])).contains("MAY BE IN FORCE"));
    assert!(
        complaint(swarmstep(home.path(), &["revoke", "--deliver", line.trim(), "--peer", &place]))
            .contains("MAY BE IN FORCE")
    );
}

#[test]
#[cfg(unix)]
fn a_peer_that_could_not_read_its_revocations_at_its_start_does_not_write_over_them() {
    let (home, first) = run();
    let [eve, _] = ["eve", "fay"].map(|name| printed(swarmstep(home.path(), &["invite", name])));
    printed(swarmstep(home.path(), &["revoke", "eve"]));
    first.handle().leave();
    first.wait().unwrap();
    // A link to itself cannot be read, and can be replaced.
    let (path, aside) = (home.path().join("first/revocations"), home.path().join("aside"));
    fs::rename(&path, &aside).unwrap();
    std::os::unix::fs::symlink(&path, &path).unwrap();
    let config = Config { listen: ([127, 0, 0, 1], 0).into(), ..Config::new(home.path().join("first"), None) };
    let first = Node::start(config, None::<NoTrainer>, ()).unwrap();
    fs::rename(&aside, &path).unwrap();

    let places = vec![first.listen_address().into()];
    let notice = Office::open(home.path()).unwrap().revoke(&"fay".parse().unwrap(), &places).unwrap();
    assert!(swarmstep_node::deliver(&notice, &[]).unwrap()[0].1.is_ok());
    assert!(!is_welcome(&eve.parse::<Invitation>().unwrap().with_peers(places).to_string()));
}

#[test]
fn commands_that_take_a_peers_folder_know_the_organisers() {
    let (home, _peer) = run();
    for command in [&["status", "--dir", "."][..], &["dashboard", "--dir", "."], &["audit", "."], &["credit", "."]] {
        assert!(complaint(swarmstep(home.path(), command)).contains("is the organiser's folder"));
    }
}

#[test]
fn inviting_a_name_again_says_that_it_is_a_renewal() {
    let (home, _peer) = run();
    let says_renewal = |folder: &Path, arguments: &[&str]| {
        let output = swarmstep(folder, &[&["invite"], arguments].concat());
        let message = String::from_utf8_lossy(&output.stderr).into_owned();
        assert!(output.status.success(), "{message}");
        message.contains("RENEWAL") && message.contains("To invite somebody else")
    };
    let backup = tempdir().unwrap();
    for file in [KEY_FILE, "charter", "peers", "volunteers"] {
        fs::copy(home.path().join(file), backup.path().join(file)).unwrap();
    }
    assert!(!says_renewal(home.path(), &["alex"]) && !says_renewal(home.path(), &["alex 2"]));
    assert!(says_renewal(home.path(), &["alex"]) && says_renewal(home.path(), &["alex", "--out", "other.txt"]));
    assert!(says_renewal(home.path(), &["organiser"]), "the first peer has that name");
    assert!(says_renewal(backup.path(), &["alex", "--vote"]), "a backup cannot know who was invited since");
    printed(swarmstep(home.path(), &["revoke", "alex"]));
    assert!(!says_renewal(home.path(), &["alex"]));
}

#[test]
fn a_volunteer_is_invited_revoked_and_invited_anew() {
    let (home, _peer) = run();
    let invite = |name| printed(swarmstep(home.path(), &["invite", name]));
    let (ada, ben) = (invite("Ada L."), invite("ben"));
    assert!(is_welcome(&ada) && ada.lines().count() == 1 && invite("Ada L.") == ada);
    assert!(complaint(swarmstep(home.path(), &["revoke", "Ada"])).contains("nobody called"));
    printed(swarmstep(home.path(), &["revoke", "Ada L."]));
    assert!(!is_welcome(&ada) && is_welcome(&ben));
    assert!(is_welcome(&invite("Ada L.")) && !is_welcome(&ada));
    let advice = swarmstep(home.path(), &["invite", "Ada L."]).stderr;
    assert!(String::from_utf8_lossy(&advice).contains("not the one that was revoked"));
}

#[test]
#[cfg(target_os = "linux")] // Elsewhere loopback may have only one address.
fn an_invitation_names_the_members_that_answer_and_so_outlasts_the_first_peer() {
    let (home, first) = run();
    let invite = |name| printed(swarmstep(home.path(), &["invite", name]));
    let names =
        |text: &str, peer: &Node| text.parse::<Invitation>().unwrap().peers().contains(&peer.listen_address().into());
    let join = |name: &str, invitation: &str| {
        // No other test listens on this host, so none can answer once these have gone.
        let host = ([127, 0, 0, 8], 0).into();
        let usual = Config::new(home.path().join(name), invitation.parse::<Invitation>().unwrap());
        Node::start(Config { listen: host, public_address: Some(host), ..usual }, None::<NoTrainer>, ()).unwrap()
    };
    let invite_naming = |name, peer: &Node| {
        let began = Instant::now();
        let mut texts = std::iter::repeat_with(|| invite(name)).take_while(|_| began.elapsed().as_secs() < 60);
        texts.find(|text| names(text, peer)).expect("the invitation never names that member")
    };
    let leave = |peer: Node| {
        peer.handle().leave();
        peer.wait().unwrap();
    };
    let ben = join("ben", &invite("ben"));
    let cleo = invite_naming("cleo", &ben);
    leave(first);
    let cleo = join("cleo", &cleo);
    // The folder's own list leads nowhere now, so Ben is the only way to Cleo.
    invite_naming("dan", &cleo);

    let last_seen = cleo.listen_address().into();
    [ben, cleo].into_iter().for_each(leave);
    assert!(invite("eve").parse::<Invitation>().unwrap().peers().contains(&last_seen));
}

#[test]
fn no_invitation_names_a_revoked_volunteers_peer_though_it_goes_on_answering() {
    let (home, first) = run();
    let invite = |name| printed(swarmstep(home.path(), &["invite", name])).parse::<Invitation>().unwrap();
    let (host, usual) = (([127, 0, 0, 1], 0).into(), Config::new(home.path().join("mal"), invite("mal")));
    let mal = Node::start(Config { listen: host, public_address: Some(host), ..usual }, None::<NoTrainer>, ()).unwrap();
    let names_mal = || invite("ben").peers().contains(&mal.listen_address().into());
    let began = Instant::now();
    while !names_mal() {
        assert!(began.elapsed().as_secs() < 60, "the invitation never names that member");
    }
    let seen = fs::read(home.path().join("members-seen")).unwrap();
    // It only passes for delivered, so Mal's peer stays, as one that had been patched would.
    let office = Office::open(home.path()).unwrap();
    office.note_delivered(office.revoke(&"mal".parse().unwrap(), &[]).unwrap().revocations()).unwrap();
    drop(office);
    assert!(!names_mal());

    first.handle().leave();
    first.wait().unwrap();
    fs::write(home.path().join("members-seen"), seen).unwrap();
    assert!(!names_mal(), "nobody else answers");
}

#[test]
fn an_invitation_is_made_though_its_peers_never_answer() {
    let (home, mute) = (tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let places = [mute.local_addr().unwrap().into()];
    drop(Office::found(home.path(), charter(), &places).unwrap());
    let output = swarmstep(home.path(), &["invite", "ada"]);
    assert!(String::from_utf8_lossy(&output.stderr).contains("No peer answers"));
    assert_eq!(printed(output).parse::<Invitation>().unwrap().peers(), places);
}

#[test]
fn inviting_a_name_again_neither_gives_it_a_vote_nor_seems_to_take_one_away() {
    let (home, _peer) = run();
    let may_vote = |arguments: &[&str]| {
        let text = printed(swarmstep(home.path(), arguments));
        assert!(is_welcome(&text));
        text.parse::<Invitation>().unwrap().volunteer().may_vote()
    };
    assert!(!may_vote(&["invite", "ada", "--no-vote"]) && !may_vote(&["invite", "ada"]));
    printed(swarmstep(home.path(), &["revoke", "ada"]));
    assert!(may_vote(&["invite", "ada"]));
    assert!(complaint(swarmstep(home.path(), &["invite", "ada", "--no-vote"])).contains("revoke it first"));
}

#[test]
fn a_revocation_is_carried_from_an_offline_machine_to_one_without_the_key() {
    let ((home, _peer), elsewhere) = (run(), tempdir().unwrap());
    let eve = printed(swarmstep(home.path(), &["invite", "eve"]));
    assert!(complaint(swarmstep(home.path(), &["revoke", "eve", "--peer", "127.0.0.1:1"])).contains("not in force"));
    fs::write(elsewhere.path().join("stick"), printed(swarmstep(home.path(), &["revoke", "eve", "--offline"])))
        .unwrap();
    assert!(is_welcome(&eve));
    printed(swarmstep(elsewhere.path(), &["revoke", "--deliver", "stick"]));
    assert!(!is_welcome(&eve));
}

#[test]
fn a_revocation_that_only_the_revoked_peer_has_taken_may_be_in_force() {
    let (home, _peer) = run();
    let said = complaint(swarmstep(home.path(), &["revoke", "organiser"]));
    assert!(said.contains("MAY BE IN FORCE") && !said.contains("not in force"), "{said}");
}

#[test]
fn a_revocation_ends_the_earlier_invitations_whose_own_was_never_delivered() {
    let (home, _peer) = run();
    let leaked = printed(swarmstep(home.path(), &["invite", "ben"]));
    complaint(swarmstep(home.path(), &["revoke", "ben", "--peer", "127.0.0.1:1"]));
    let second = invite_while_offline(home.path(), "ben");
    assert!(is_welcome(&leaked));
    printed(swarmstep(home.path(), &["revoke", "ben"]));
    assert!(!is_welcome(&leaked) && !is_welcome(&second));
}

#[test]
fn a_revocation_that_is_too_long_to_be_read_back_is_not_printed() {
    let (home, _peer) = run();
    let ben = printed(swarmstep(home.path(), &["invite", "ben"]));
    let list = fs::read_to_string(home.path().join("volunteers")).unwrap();
    fs::write(home.path().join("volunteers"), list + &"revoked ben\n".repeat(800)).unwrap();
    assert!(complaint(swarmstep(home.path(), &["revoke", "ben", "--offline"])).contains("without --offline"));
    printed(swarmstep(home.path(), &["revoke", "ben"]));
    assert!(!is_welcome(&ben));
}

/// Invites `name`, revokes that with these options and invites them again, twice over, and then puts back the list of
/// volunteers as it was after the first invitation. Gives the last.
fn forget_invitation(home: &Path, name: &str, options: &[&str]) -> String {
    let mut invitation = printed(swarmstep(home, &["invite", name]));
    let backup = fs::read(home.join("volunteers")).unwrap();
    for _ in 0..2 {
        printed(swarmstep(home, &[&["revoke", name], options].concat()));
        invitation = invite_while_offline(home, name);
    }
    fs::write(home.join("volunteers"), backup).unwrap();
    // As after a snapshot of its whole disk, the folder does not know that it is out of date.
    printed(swarmstep(home, &["claim", "--dir", "."]));
    invitation
}

#[test]
fn a_folder_from_a_backup_revokes_the_invitations_that_were_given_since() {
    let (home, _peer) = run();
    let cat = forget_invitation(home.path(), "cat", &[]);
    printed(swarmstep(home.path(), &["revoke", "cat"]));
    assert!(!is_welcome(&cat) && is_welcome(&printed(swarmstep(home.path(), &["invite", "cat"]))));

    let dan = forget_invitation(home.path(), "dan", &[]);
    let is_reported = || {
        let line = printed(swarmstep(home.path(), &["revoke", "dan", "--offline"]));
        swarmstep(home.path(), &["revoke", "--deliver", line.trim()]).status.success()
    };
    assert_eq!([(); 3].map(|()| is_reported()), [false, false, true]);
    assert!(!is_welcome(&dan));
}

#[test]
fn advice_on_an_old_revocation_spares_a_renewed_invitation() {
    let (home, _peer) = run();
    let [leaked, _] = ["ada", "ben"].map(|name| printed(swarmstep(home.path(), &["invite", name])));
    let lines = ["ada", "ben"].map(|name| printed(swarmstep(home.path(), &["revoke", name, "--offline"])));
    let deliver = |line: &str| swarmstep(home.path(), &["revoke", "--deliver", line.trim()]);
    printed(deliver(&lines[1]));
    assert!(complaint(deliver(&lines[0])).contains("or one that was signed after it") && !is_welcome(&leaked));
    let renewed = invite_while_offline(home.path(), "ada");
    let advice = String::from_utf8(swarmstep(home.path(), &["volunteers"]).stderr).unwrap();
    assert!(advice.contains("repeat the `invite` instead"), "{advice}");
    printed(swarmstep(home.path(), &["invite", "ada"]));
    assert!(is_welcome(&renewed));
}

#[test]
#[should_panic(expected = "known issue HOLE 6")]
fn an_invitation_of_which_neither_the_folder_nor_the_swarm_has_any_trace_is_revoked_too() {
    let (home, _peer) = run();
    let cat = forget_invitation(home.path(), "cat", &["--offline"]);
    printed(swarmstep(home.path(), &["revoke", "cat"]));
    assert!(!is_welcome(&cat), "known issue HOLE 6: the forgotten invitation still gets in");
}

/// A copy of the organiser's folder as it is now.
fn back_up(home: &Path) -> TempDir {
    let backup = tempdir().unwrap();
    let files = fs::read_dir(home).unwrap().map(Result::unwrap).filter(|it| it.path().is_file());
    files.for_each(|file| _ = fs::copy(file.path(), backup.path().join(file.file_name())).unwrap());
    backup
}

#[test]
fn a_backup_revokes_invitations_that_followed_revocations_which_were_never_delivered() {
    let (home, _peer) = run();
    let backup = back_up(home.path());
    let [cat, dan] = ["cat", "dan"].map(|name| forget_invitation(home.path(), name, &["--offline"]));
    printed(swarmstep(backup.path(), &["revoke", "cat"]));
    assert!(!is_welcome(&cat) && is_welcome(&dan));
    let line = printed(swarmstep(backup.path(), &["revoke", "dan", "--offline"]));
    printed(swarmstep(backup.path(), &["revoke", "--deliver", line.trim()]));
    assert!(!is_welcome(&dan) && is_welcome(&printed(swarmstep(backup.path(), &["invite", "dan", "--vote"]))));
}

#[test]
fn a_backups_revocation_that_is_delivered_later_is_called_done_only_if_it_ends_the_newest_invitation() {
    let (home, _peer) = run();
    let backup = back_up(home.path());
    let [cat, dan] = [("cat", 2), ("dan", 11)].map(|(name, invitations)| {
        for _ in 1..invitations {
            printed(swarmstep(home.path(), &["invite", name]));
            let line = printed(swarmstep(home.path(), &["revoke", name, "--offline"]));
            printed(swarmstep(home.path(), &["revoke", "--deliver", line.trim()]));
        }
        complaint(swarmstep(backup.path(), &["revoke", name, "--peer", "127.0.0.1:1"]));
        printed(swarmstep(home.path(), &["invite", name]))
    });
    let said = String::from_utf8(swarmstep(backup.path(), &["invite", "eve", "--vote"]).stderr).unwrap();
    assert!(!is_welcome(&cat) && said.contains("A LATER INVITATION MAY STILL GET IN"), "{said}");
    let pending = Office::open(backup.path()).unwrap().undelivered().unwrap();
    assert!(!pending.is_empty() && pending.iter().all(|(name, _)| name.as_str() == "dan"));
    printed(swarmstep(backup.path(), &["revoke", "dan"]));
    assert!(!is_welcome(&dan));
}

#[test]
fn a_backups_revocation_that_is_interrupted_ends_a_later_invitation_once_it_is_delivered() {
    let ((home, _peer), mute) = (run(), TcpListener::bind("127.0.0.1:0").unwrap());
    printed(swarmstep(home.path(), &["invite", "mal"]));
    let backup = back_up(home.path());
    printed(swarmstep(home.path(), &["revoke", "mal"]));
    let mal = printed(swarmstep(home.path(), &["invite", "mal"]));
    let mut revoke = Command::new(env!("CARGO_BIN_EXE_swarmstep"));
    revoke.current_dir(backup.path()).args(["revoke", "mal", "--peer", &mute.local_addr().unwrap().to_string()]);
    let (mut revoke, _call) = (revoke.spawn().unwrap(), mute.accept().unwrap());
    revoke.kill().and_then(|()| revoke.wait()).unwrap();
    let began = Instant::now();
    while printed(swarmstep(backup.path(), &["volunteers"])).contains("revoking") {
        assert!(began.elapsed().as_secs() < 60, "it is never delivered");
        swarmstep(backup.path(), &["invite", "eve", "--vote"]);
    }
    assert!(!is_welcome(&mal));
}

#[test]
fn a_backup_does_not_ask_to_revoke_a_name_that_it_has_invited_again() {
    let (home, _peer) = run();
    let backup = back_up(home.path());
    let line = printed(swarmstep(backup.path(), &["revoke", "cat", "--offline"]));
    printed(swarmstep(backup.path(), &["revoke", "--deliver", line.trim()]));
    let cat = printed(swarmstep(backup.path(), &["invite", "cat", "--vote"]));
    let said = String::from_utf8(swarmstep(backup.path(), &["invite", "eve", "--vote"]).stderr).unwrap();
    assert!(is_welcome(&cat) && !said.contains("MAY STILL GET IN"), "{said}");
    assert!(Office::open(backup.path()).unwrap().undelivered().unwrap().is_empty());
}

#[test]
fn a_backup_revokes_a_volunteer_who_was_invited_after_it_was_made() {
    let (home, _peer) = run();
    let backup = back_up(home.path());
    let carl = printed(swarmstep(home.path(), &["invite", "carl"]));
    let output = swarmstep(backup.path(), &["revoke", "carl"]);
    assert!(output.status.success() && !is_welcome(&carl));
    assert!(String::from_utf8_lossy(&output.stderr).contains("spelling"));
}

#[test]
fn a_backup_does_not_guess_whether_a_volunteer_whom_it_does_not_know_has_a_vote() {
    let (home, _peer) = run();
    let ada = printed(swarmstep(home.path(), &["invite", "ada"]));
    let backup = back_up(home.path());
    let dora = printed(swarmstep(home.path(), &["invite", "dora", "--no-vote"]));
    assert!(complaint(swarmstep(backup.path(), &["invite", "dora"])).contains("--vote or --no-vote"));
    let invite = |arguments: &[&str]| printed(swarmstep(backup.path(), &[&["invite"], arguments].concat()));
    assert!(invite(&["dora", "--no-vote"]) == dora && invite(&["dora"]) == dora && invite(&["ada"]) == ada);
    assert!(complaint(swarmstep(backup.path(), &["invite", "dora", "--vote"])).contains("revoke it first"));
    assert!(invite(&["eve", "--vote"]).parse::<Invitation>().unwrap().volunteer().may_vote());
}

#[test]
fn a_backup_hands_out_no_invitation_that_the_swarm_knows_to_be_revoked() {
    let (home, _peer) = run();
    printed(swarmstep(home.path(), &["invite", "ben"]));
    let backup = back_up(home.path());
    let invite_anew = || {
        printed(swarmstep(home.path(), &["revoke", "ben"]));
        printed(swarmstep(home.path(), &["invite", "ben"]))
    };
    let [_, ben] = [invite_anew(), invite_anew()];
    assert!(complaint(swarmstep(backup.path(), &["invite", "ben"])).contains("--vote or --no-vote"));
    assert_eq!(printed(swarmstep(backup.path(), &["invite", "ben", "--vote"])), ben);
}

/// Revokes Ben and invites him anew into `ben.txt`. Gives a backup from before that, which reaches no peer.
fn offline_backup(home: &Path) -> TempDir {
    printed(swarmstep(home, &["invite", "ben"]));
    let backup = back_up(home);
    fs::write(backup.path().join("peers"), "127.0.0.1:1\n").unwrap();
    fs::write(backup.path().join("members-seen"), "").unwrap();
    printed(swarmstep(home, &["revoke", "ben"]));
    printed(swarmstep(home, &["invite", "ben", "--out", "ben.txt"]));
    backup
}

#[test]
fn a_backup_that_is_offline_does_not_write_over_a_later_invitation() {
    let (home, _peer) = run();
    let (backup, file) = (offline_backup(home.path()), home.path().join("ben.txt"));
    let output = swarmstep(backup.path(), &["invite", "ben", "--vouch", "--out", file.to_str().unwrap()]);
    assert!(complaint(output).contains("out of date") && is_welcome(&fs::read_to_string(file).unwrap()));
}

#[test]
fn a_backup_that_is_offline_hands_out_no_revoked_invitation() {
    let (home, _peer) = run();
    let backup = offline_backup(home.path());
    fs::write(backup.path().join("list.csv"), "name\nben\n").unwrap();
    for command in [&["invite", "ben"][..], &["invite", "--from", "list.csv", "--renew"]] {
        let output = swarmstep(backup.path(), command);
        assert!(output.stdout.is_empty() && complaint(output).contains("cannot know who has been revoked"));
    }
}

#[test]
fn a_name_is_not_invited_again_until_the_swarm_has_its_revocation() {
    let (home, _peer) = run();
    printed(swarmstep(home.path(), &["invite", "cat"]));
    printed(swarmstep(home.path(), &["revoke", "cat", "--offline"]));
    let said = complaint(swarmstep(home.path(), &["invite", "cat", "--peer", "127.0.0.1:1"]));
    assert!(said.contains("not invited again"), "{said}");
    assert!(is_welcome(&printed(swarmstep(home.path(), &["invite", "cat"]))));
}

#[test]
fn a_backup_revokes_one_name_offline_many_times() {
    let (home, _peer) = run();
    let (ben, backup) = (printed(swarmstep(home.path(), &["invite", "ben"])), back_up(home.path()));
    let lines = [(); 12].map(|()| printed(swarmstep(backup.path(), &["revoke", "ben", "--offline"])));
    printed(swarmstep(backup.path(), &["revoke", "--deliver", lines[11].trim()]));
    assert!(!is_welcome(&ben));
}

#[test]
fn an_invitation_can_be_kept_in_a_private_file_and_no_error_repeats_it() {
    let (home, _peer) = run();
    assert_eq!(printed(swarmstep(home.path(), &["invite", "ada", "--out", "ada.txt"])), "");
    let file = home.path().join("ada.txt");
    let text = find_invitation(file.to_str()).unwrap().unwrap().to_string();
    assert!(is_welcome(&text));
    let error = find_invitation(Some(&text[..text.len() - 1])).unwrap_err();
    assert!(error.to_string().contains("mistyped") && !format!("{error} {error:?}").contains(&text[30..50]));
    #[cfg(unix)]
    for secret in [file, home.path().join(KEY_FILE)] {
        assert_eq!(std::os::unix::fs::MetadataExt::mode(&secret.metadata().unwrap()) & 0o777, 0o600);
    }
}

#[test]
fn an_organisers_key_is_never_replaced() {
    let home = tempdir().unwrap();
    drop(Office::found(home.path(), charter(), &[]).unwrap());
    let key = fs::read(home.path().join(KEY_FILE)).unwrap();
    assert!(matches!(Office::found(home.path(), charter(), &[]), Err(OfficeError::Taken(_))));
    assert_eq!(fs::read(home.path().join(KEY_FILE)).unwrap(), key);
    assert!(complaint(swarmstep(home.path(), &["invite", "ada"])).contains("--peer"));
}

fn cells(csv: &str, delimiter: u8) -> Vec<Vec<String>> {
    let reader = csv::ReaderBuilder::new().delimiter(delimiter).from_reader(csv.as_bytes());
    reader.into_records().map(|row| row.unwrap().iter().map(String::from).collect()).collect()
}

#[test]
fn three_thousand_people_are_invited_from_a_spreadsheet_and_listed() {
    let (home, _peer) = run();
    let run = |words: &[&str]| swarmstep(home.path(), words);
    let save = |people| {
        let rows: String = (0..people).map(|at| format!("=mail{at};Zoë {at}\r\n")).collect();
        fs::write(home.path().join("list.csv"), format!("Mail;Name\r\n{rows}")).unwrap();
    };
    let invite = |more: &[&str]| run(&[&["invite", "--from", "list.csv", "--no-vote"], more].concat());
    save(3000);
    assert!(complaint(invite(&["--out", "list.csv"])).contains("is there already"));
    assert!(complaint(invite(&["--out", "no/such.csv"])).contains("cannot write"));
    printed(invite(&["--out", "out.csv"]));
    let rows = cells(&fs::read_to_string(home.path().join("out.csv")).unwrap(), b';');
    assert_eq!((rows.len(), &rows[7][..2]), (3000, &["'=mail7", "Zoë 7"].map(String::from)[..]));
    assert!(rows.iter().all(|row| row[2].parse::<Invitation>().unwrap().volunteer().name.as_str() == row[1]));
    assert_eq!(printed(run(&["invite", "Zoë 7"])).trim(), rows[7][2]);

    printed(run(&["revoke", "Zoë 0"]));
    assert!(!is_welcome(&rows[0][2]) && is_welcome(&rows[2999][2]));
    save(3001);
    assert_eq!(cells(&printed(invite(&[])), b';').iter().map(|row| &row[1]).collect::<Vec<_>>(), ["Zoë 3000"]);
    assert_eq!(cells(&printed(invite(&["--renew"])), b';')[..2999], rows[1..], "the revoked stay out");

    let usual = Config::new(home.path().join("zoe"), rows[1][2].parse::<Invitation>().unwrap());
    let _zoe = Node::start(Config { listen: ([127, 0, 0, 1], 0).into(), ..usual }, None::<NoTrainer>, ()).unwrap();
    let list = || {
        printed(run(&["volunteers", "--seen-by", "first", "--csv", "people.csv"]));
        cells(&fs::read_to_string(home.path().join("people.csv")).unwrap(), b',')
    };
    let began = Instant::now();
    let mut lists = std::iter::repeat_with(list).take_while(|_| began.elapsed().as_secs() < 60);
    let people = lists.find(|people| people[1][1] == "seen").expect("she is never seen");
    let first = [["Zoë 0", "revoked", "", "0"], ["Zoë 1", "seen", "no", "1"], ["Zoë 10", "invited", "no", "0"]];
    assert!(people.len() == 3002 && people[..3] == first, "{:?}", &people[..3]);
    assert!(complaint(run(&["volunteers", "--csv", "list.csv"])).contains("did not write it"));
}

#[test]
fn an_invitation_that_was_refused_does_not_let_a_list_bring_the_revoked_back() {
    let (home, _peer) = run();
    let run = |words: &[&str]| swarmstep(home.path(), words);
    printed(run(&["invite", "mallory"]));
    printed(run(&["revoke", "mallory"]));
    fs::remove_file(home.path().join("original")).unwrap();
    assert!(complaint(run(&["invite", "mallory", "--vote", "--peer", "127.0.0.1:1"])).contains("gives no invitation"));
    let rows = cells(&invite_list(home.path(), "name\nada\nmallory\n", &["--vote"]), b',');
    assert_eq!(Vec::from_iter(rows.iter().map(|row| &row[0])), ["ada"]);
    assert!(is_welcome(printed(run(&["invite", "mallory", "--vote"])).trim()));
}

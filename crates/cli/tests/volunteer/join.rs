//! `swarmstep join` and `swarmstep status`.

use std::path::Path;

use nix::sys::signal::Signal;
use swarmstep::Limits;
use swarmstep_node::Status;
use swarmstep_node::disk::state_files;
use swarmstep_node::status::Phase;

use crate::program::{Program, eventually, swarmstep};
use crate::swarm::Swarm;

const LOOPBACK: &str = "--listen=127.0.0.1:0";

fn status(home: &Path) -> Status {
    serde_json::from_slice(&swarmstep(home, &["status", "--json"]).output().unwrap().stdout).unwrap()
}

fn month_starts_in(days: i64) -> String {
    let today = jiff::tz::TimeZone::UTC.to_datetime(jiff::Timestamp::now()).date();
    format!("--month-starts={}", (today + jiff::Span::new().days(days)).day())
}

#[test]
fn a_helper_holds_checkpoints_leaves_on_ctrl_c_and_comes_back_from_its_folder_alone() {
    let mut swarm = Swarm::found("bowl");
    swarm.train(swarm.config("ben"));
    let (home, invitation) = (swarm.folder("home"), swarm.invitation("cy").to_string());
    let mut helper =
        Program::start(swarmstep(&home, &["join", &invitation, LOOPBACK, "--max-upload=80Mbit/s", "--history=0B"]));
    helper.says("In step with the swarm");
    helper.says("a month. There is no monthly cap.");
    // The helper is the third holder that "saved" needs.
    let live = eventually("a saved checkpoint", || Some(status(&home)).filter(|status| !status.checkpoints.is_empty()));
    assert!(!live.trains && live.phase != Phase::Stopped && live.dialable_at.is_some());
    assert_eq!((live.peers_online, live.samples_counted), (3, 0));
    assert_eq!((live.saved, live.waiting), (live.checkpoints.last().map(|saved| saved.epoch), None));
    let text = String::from_utf8(swarmstep(&home, &["status"]).output().unwrap().stdout).unwrap();
    assert!(text.contains("backed by a quorum") && text.contains("saved       epoch "), "{text}");
    assert!(text.contains("3 peers") && text.contains("ada, ") && text.contains("capped at 10.0 MB/s"), "{text}");

    helper.signal(Signal::SIGINT);
    helper.says("Left the swarm. ");
    assert!(helper.ends().success());
    let left = status(&home);
    assert_eq!(left.phase, Phase::Stopped);
    let stored = state_files(&home.join(&left.run.id[..8])).unwrap();
    let epoch = left.epoch.unwrap();
    // While it hands its vote on it tells no epoch, but may follow one more.
    let newest = stored.last().unwrap().file_name().unwrap().to_str().unwrap();
    assert!(newest[..12].parse::<u64>().unwrap() >= epoch, "it told {epoch}, and stored {stored:?}");

    let mut helper = Program::start(swarmstep(&home, &["join", LOOPBACK]));
    helper.says("In step with the swarm");
    let back =
        eventually("a later epoch", || Some(status(&home)).filter(|status| status.epochs_seen > left.epochs_seen));
    assert_eq!((back.peer, back.history[0]), (left.peer, left.history[0]));
    assert_eq!(back.traffic.max_upload_bytes_per_s, Some(10_000_000));
    assert_eq!(Limits::kept_in(&home.join(&left.run.id[..8])).unwrap().history_bytes, Some(0));
}

#[test]
fn a_paused_peer_is_not_said_to_be_not_running() {
    let swarm = Swarm::found("bowl");
    let (home, invitation) = (swarm.folder("home"), swarm.invitation("cy").to_string());
    let text = || String::from_utf8(swarmstep(&home, &["status"]).output().unwrap().stdout).unwrap();
    for end in [Signal::SIGINT, Signal::SIGKILL] {
        let mut helper = Program::start(swarmstep(&home, &["join", &invitation, LOOPBACK]));
        helper.says("In step with the swarm");
        helper.signal(Signal::SIGSTOP);
        let paused = eventually("the pause", || Some(text()).filter(|text| !text.contains("online")));
        assert!(paused.contains("not answering") && !paused.contains("not running"), "{paused}");
        assert!(!status(&home).backed);
        helper.signal(Signal::SIGCONT);
        eventually("an answer", || text().contains("online").then_some(()));
        helper.signal(end);
        helper.ends();
        assert!(text().contains("not running"));
    }
}

#[test]
fn the_monthly_cap_and_its_count_outlive_a_kill() {
    let swarm = Swarm::found("bowl");
    let (home, invitation) = (swarm.folder("home"), swarm.invitation("cy").to_string());
    // On its month's last day a peer may move all of its cap.
    let mut helper =
        Program::start(swarmstep(&home, &["join", &invitation, LOOPBACK, "--max-monthly=6MB", &month_starts_in(1)]));
    helper.says("In step with the swarm");
    let month_bytes = || status(&home).traffic.month_bytes;
    let used = eventually("some traffic", || Some(month_bytes()).filter(|&used| used > 1_000_000));
    // The count is written after the fact, so a kill within a moment of a burst may lose that burst.
    eventually("more traffic", || (month_bytes() > used + 500_000).then_some(()));
    helper.signal(Signal::SIGKILL);
    helper.ends();
    assert!(month_bytes() >= used);

    for _ in 0..2 {
        let mut helper = Program::start(swarmstep(&home, &["join", LOOPBACK]));
        helper.says("has moved the 6.0 MB that it may in a month");
        helper.signal(Signal::SIGINT);
        assert!(helper.ends().success());
        assert!((5_700_000..=6_000_000).contains(&month_bytes()));
    }
    let text = String::from_utf8(swarmstep(&home, &["status"]).output().unwrap().stdout).unwrap();
    assert!(text.contains("has moved the 6.0 MB that it may"), "{text}");
    Program::start(swarmstep(&home, &["join", LOOPBACK, "--max-monthly=none"])).says("In step with the swarm");
}

#[test]
fn a_helper_leaves_when_the_days_share_of_its_cap_is_spent_and_comes_back_by_itself_when_there_is_more() {
    let swarm = Swarm::found("bowl");
    let (home, invitation) = (swarm.folder("home"), swarm.invitation("cy").to_string());
    let mut helper =
        Program::start(swarmstep(&home, &["join", &invitation, LOOPBACK, "--max-monthly=20MB", &month_starts_in(10)]));
    helper.says("has moved today's share of the 20.0 MB");
    let left = status(&home);
    assert!(left.phase == Phase::Stopped && left.stopped_because.unwrap().contains("comes back by itself"));
    assert!((1_900_000..4_000_000).contains(&left.traffic.month_bytes), "{}", left.traffic.month_bytes);

    // A higher cap stands in for the next day.
    let folder = home.join(&left.run.id[..8]);
    Limits { max_monthly_bytes: Some(1 << 40), ..Limits::kept_in(&folder).unwrap() }.keep_in(&folder).unwrap();
    let back = eventually("a later epoch", || Some(status(&home)).filter(|it| it.backed && it.epoch > left.epoch));
    assert_eq!((back.peer, back.traffic.max_monthly_bytes), (left.peer, Some(1 << 40)));
    helper.signal(Signal::SIGINT);
    assert!(helper.ends().success());
}

#[test]
fn with_no_run_joined_each_command_says_what_to_do() {
    let home = tempfile::tempdir().unwrap();
    for command in ["join", "status", "dashboard"] {
        let mut program = Program::start(swarmstep(home.path(), &[command]));
        program.says("join one with its invitation");
        assert_eq!(program.ends().code(), Some(2));
    }
}

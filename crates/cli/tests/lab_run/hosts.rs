//! Three hosts on loopback play one scenario, though one of them is killed and resumed, and their logs are merged.

use std::fs;
use std::net::TcpListener;
use std::path::PathBuf;
use std::process::{Command, Output};
use std::time::{SystemTime, UNIX_EPOCH};

use swarmstep_lab::check::Promise;
use swarmstep_lab::record::{Entry, Exit};
use swarmstep_node::disk::state_files;

use crate::lab::{Lab, Running, status, swarm, wait_until};

const PEERS: u16 = 6;
const EVENTS: &str = "[[event]]\nat_s = 0\ndo = \"partition\"\nfor_s = 2\n";

struct Hosts {
    lab: Lab,
    start_at_s: u64,
    first_port: u16,
}

impl Hosts {
    fn new() -> Self {
        let lab = Lab::new(&(swarm(PEERS.into(), 15) + EVENTS));
        let is_free = |first: &u16| (*first..first + PEERS).all(|port| TcpListener::bind(("0.0.0.0", port)).is_ok());
        // Tests that start together would otherwise find the same ports free.
        let mut firsts = (22_000..30_000).step_by(PEERS.into()).skip(std::process::id() as usize % 1000);
        let first_port = firsts.find(is_free).unwrap();
        #[allow(clippy::disallowed_methods, reason = "hosts are given a start time by the wall clock")]
        let start_at_s = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 1;
        Self { lab, start_at_s, first_port }
    }

    fn folder(&self, kind: &str, place: usize) -> PathBuf {
        self.lab.scratch.path().join(format!("{kind}-{place}"))
    }

    fn start(&self, place: usize) -> Running {
        let mut command = Command::new(env!("CARGO_BIN_EXE_swarmstep"));
        command.args(["lab", "run"]).arg(self.lab.file()).args(["--hosts", "127.0.0.1,127.0.0.2,localhost"]);
        command.args(format!("--place {place} --start-at {} --port {}", self.start_at_s, self.first_port).split(' '));
        command.args(["--lead-s", "2", "--out"]).arg(self.folder("log", place));
        Running::start(command.arg("--disks").arg(self.folder("disks", place)))
    }

    /// Kills the first host once it holds a saved checkpoint, and resumes it after `meanwhile`.
    fn play(&self, meanwhile: impl FnOnce()) {
        let mut hosts = [0, 1, 2].map(|place| self.start(place));
        hosts[0].wait_for_line("is held here");
        let peers = hosts[0].peers();
        hosts[0].launcher.kill().and_then(|()| hosts[0].launcher.wait()).unwrap();
        // A process shows as a zombie once its first thread has ended, and holds its folder's lock until the last has.
        let threads = |pid| fs::read_dir(format!("/proc/{pid}/task")).map_or(0, Iterator::count);
        let is_gone = |pid| status(pid).is_none_or(|(state, _)| state == 'Z' && threads(pid) <= 1);
        wait_until("its peers are gone", || peers.iter().copied().all(is_gone));
        meanwhile();
        hosts[0] = self.start(0);
        for host in &mut hosts {
            host.wait_for_line("with 0 crashes");
            assert!(host.launcher.wait().unwrap().success());
        }
    }

    fn merge(&self, places: &[usize], faults: &str) -> Output {
        let file = self.lab.scratch.path().join("faults");
        fs::write(&file, faults).unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_swarmstep"));
        command.args(["lab", "merge"]).args(places.iter().map(|place| self.folder("log", *place)));
        command.arg("--faults").arg(file).arg("--out").arg(self.lab.out()).output().unwrap()
    }
}

#[test]
fn a_killed_host_resumes_with_its_checkpoints_and_the_merged_record_is_clean() {
    let hosts = Hosts::new();
    hosts.play(|| {});
    let merged = hosts.merge(&[0, 1, 2], "");
    assert!(merged.status.success(), "{merged:?}");
    let (report, record) = (hosts.lab.report(), hosts.lab.record());
    let of_hosts = report.hosts.as_ref().unwrap();
    assert!(of_hosts.copies_intact > 0 && of_hosts.updates_recomputed > 0, "{report}");
    assert_eq!((of_hosts.cpu_share.count, report.healings.len()), (3, 1));

    let cuts: Vec<_> = record.iter().filter(|line| line.entry == Entry::Offline { how: Exit::PowerCut }).collect();
    assert_eq!(cuts.len(), 2);
    for cut in cuts {
        let mut later = record.iter().filter(|line| line.peer == cut.peer && line.t > cut.t);
        assert!(later.any(|line| matches!(line.entry, Entry::Applied { .. })), "{cut:?} was the end of it");
    }

    assert_eq!(hosts.merge(&[0, 1], "").status.code(), Some(1), "a host that vanishes fails the run");
    assert_eq!(hosts.lab.report().hosts.unwrap().unaccounted, [2]);
    let merged = hosts.merge(&[0, 1], &format!("{} 2 destroyed", hosts.start_at_s + 100));
    assert!(merged.status.success(), "{merged:?}");
    assert!(hosts.lab.report().hosts.unwrap().contributions_unrecorded > 0);
}

#[test]
fn a_stored_checkpoint_that_is_gone_after_a_power_cut_fails_the_run() {
    let hosts = Hosts::new();
    hosts.play(|| {
        for peer in fs::read_dir(hosts.folder("disks", 0).join("peers")).unwrap() {
            state_files(&peer.unwrap().path()).unwrap().into_iter().for_each(|file| fs::write(file, "").unwrap());
        }
    });
    assert_eq!(hosts.merge(&[0, 1, 2], "").status.code(), Some(1));
    let report = hosts.lab.report();
    let is_it = |evidence: &str| evidence.contains("lost it in a power cut");
    assert!(report.violations.iter().any(|it| it.promise == Promise::Checkpoints && is_it(&it.evidence)), "{report}");
}

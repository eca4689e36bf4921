//! Peers on a file system that is really full: no new file fits, but one that is there can be overwritten.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use nix::sys::signal::Signal;
use swarmstep_node::disk::state_files;
use swarmstep_node::status::Warning;
use swarmstep_node::{Config, Node, StartError, StopError};
use tempfile::TempDir;

use crate::program::{Program, eventually, swarmstep};
use crate::swarm::{Bowl, PARAMETERS, Swarm};

const STATE_BYTES: u64 = (PARAMETERS * size_of::<f32>()) as u64;

/// A small file system, mounted in the namespace of a process that lives as long as this does.
struct SmallDisk {
    holder: Child,
    path: PathBuf,
    _mount_point: TempDir,
}

impl SmallDisk {
    /// `None` where users may make no namespaces.
    fn new() -> Option<Self> {
        let mount_point = tempfile::tempdir().unwrap();
        let script = r#"mount -t tmpfs -o size=32m none "$0" && echo mounted && read -r end"#;
        let mut unshare = Command::new("unshare");
        unshare.args(["-rm", "sh", "-c", script]).arg(mount_point.path()).stdin(Stdio::piped()).stdout(Stdio::piped());
        let holder = unshare.spawn().ok()?;
        let path = format!("/proc/{}/root{}", holder.id(), mount_point.path().display()).into();
        let mut disk = Self { holder, path, _mount_point: mount_point };
        let is_mounted = BufReader::new(disk.holder.stdout.take()?).lines().next().is_some();
        assert!(is_mounted || std::env::var_os("CI").is_none(), "CI must be able to mount a small file system");
        is_mounted.then_some(disk)
    }

    /// Takes all the room but so much.
    fn fill(&self, room_bytes: u64) {
        let mut filler = File::options().create(true).append(true).open(self.path.join("filler")).unwrap();
        while filler.write_all(&[0; 4096]).is_ok() {}
        filler.set_len(filler.metadata().unwrap().len().saturating_sub(room_bytes)).unwrap();
    }

    fn make_room(&self) {
        fs::remove_file(self.path.join("filler")).unwrap();
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        let _ = self.holder.kill();
        let _ = self.holder.wait();
    }
}

#[test]
fn a_peer_tells_no_epoch_that_its_disk_has_no_room_for() {
    // With the second there is room for small files, and still none for a state.
    for room_bytes in [0, STATE_BYTES / 2] {
        let (Some(disk), mut swarm) = (SmallDisk::new(), Swarm::found("bowl")) else { return };
        let ben = swarm.train(Config { folder: disk.path.join("ben"), ..swarm.config("ben") });
        eventually("a few epochs", || ben.status().epoch.filter(|&epoch| epoch >= 3));
        // Its own deletions make room, which the other program takes too.
        let (stopped, began_at) = (|| ben.status().warnings.contains(&Warning::CannotMark), ben.status().epoch);
        eventually("the warning", || {
            disk.fill(room_bytes);
            let told = ben.status().epoch.zip(began_at).map_or(0, |(now, then)| now - then);
            assert!(told < 20, "it has told {told} epochs on a full disk");
            stopped().then_some(())
        });
        let stopped_at = ben.status().epoch;
        disk.make_room();
        eventually("it to go on", || (ben.status().epoch > stopped_at && !stopped()).then_some(()));
    }
}

#[test]
fn a_holder_gives_up_older_checkpoints_for_its_own_next_ones_but_not_in_a_short_shortage() {
    let (Some(disk), mut swarm) = (SmallDisk::new(), Swarm::found("bowl")) else { return };
    let folder = disk.path.join("ben");
    disk.fill(9 * STATE_BYTES);
    let ben = swarm.train(Config { folder: folder.clone(), ..swarm.config("ben") });
    swarm.train(swarm.config("cat"));
    let (states, mut seen) = (|| state_files(&folder).unwrap(), BTreeSet::new());
    eventually("more checkpoints to be saved than the disk has room for", || {
        seen.extend(ben.status().saved);
        (seen.len() > 9 && states().len() >= 4).then_some(())
    });
    eventually("the warning", || {
        disk.fill(STATE_BYTES / 2);
        ben.status().warnings.contains(&Warning::CannotMark).then_some(())
    });
    // In this time it lists its disk five times, and hears of an anchor.
    let (kept, until) = (states().len(), Instant::now() + Duration::from_secs(10));
    eventually("the shortage to pass", || {
        assert!(states().len() >= (kept - 1).min(4), "of {kept} states it has kept {:?}", states());
        (Instant::now() > until).then_some(())
    });
    let saved = ben.status().saved;
    disk.make_room();
    eventually("it to save again", || (ben.status().saved > saved).then_some(()));
}

#[test]
fn the_months_count_outlives_a_full_disk() {
    let (Some(disk), swarm) = (SmallDisk::new(), Swarm::found("bowl")) else { return };
    let config = || Config { folder: disk.path.join("ben"), max_monthly_bytes: Some(3_000_000), ..swarm.config("ben") };
    let node = Node::start(config(), Some(Bowl), ()).unwrap();
    eventually("a first count", || disk.path.join("ben/traffic.1").exists().then_some(()));
    let ending = std::thread::spawn(|| node.wait());
    eventually("the cap", || {
        disk.fill(0);
        ending.is_finished().then_some(())
    });
    assert!(matches!(ending.join().unwrap(), Err(StopError::MonthlyCap(_))));
    disk.make_room();
    assert!(matches!(Node::start(config(), Some(Bowl), ()), Err(StartError::MonthlyCap(_))), "the count is forgotten");
}

#[test]
fn a_capped_peer_leaves_if_it_cannot_write_its_count_down() {
    let swarm = Swarm::found("bowl");
    let config = Config { max_monthly_bytes: Some(50_000_000), ..swarm.config("ben") };
    let earlier = Node::start(swarm.config("ben"), Some(Bowl), ()).unwrap();
    earlier.handle().leave();
    earlier.wait().unwrap();
    for copy in ["traffic", "traffic.1"].map(|name| config.folder.join(name)) {
        fs::remove_file(&copy).and_then(|()| fs::create_dir(&copy)).unwrap();
    }
    let node = Node::start(config, Some(Bowl), ()).unwrap();
    let error = node.wait().unwrap_err().to_string();
    assert!(error.contains("cannot write down how much it has moved"), "{error}");
}

#[test]
fn a_helper_starts_on_a_full_disk() {
    let (Some(disk), swarm) = (SmallDisk::new(), Swarm::found("bowl")) else { return };
    let invitation = swarm.invitation("cy").to_string();
    let join = |cap| Program::start(swarmstep(&disk.path, &["join", &invitation, "--listen=127.0.0.1:0", cap]));
    let mut helper = join("--max-upload=80Mbit/s");
    helper.says("In step with the swarm");
    helper.signal(Signal::SIGINT);
    helper.ends();
    // A start removes these, which would make room.
    let folder = disk.path.join(&swarm.ada().status().run.id[..8]);
    fs::remove_file(folder.join("last-epoch")).unwrap();
    disk.fill(0);
    let mut helper = join("--max-upload=40Mbit/s");
    helper.says("Listening on TCP port");
    helper.says("free some space on that disk");
}

#[test]
fn a_helper_starts_although_a_file_that_it_can_do_without_is_unreadable() {
    let swarm = Swarm::found("bowl");
    let (home, invitation) = (swarm.folder("home"), swarm.invitation("cy").to_string());
    let join = || Program::start(swarmstep(&home, &["join", &invitation, "--listen=127.0.0.1:0"]));
    join().says("In step with the swarm");
    for name in ["mark.0", "seals.log"] {
        // Every attempt to open a link to itself fails.
        let file = home.join(&swarm.ada().status().run.id[..8]).join(name);
        fs::remove_file(&file).unwrap();
        std::os::unix::fs::symlink(&file, &file).unwrap();
        join().says("In step with the swarm");
    }
}

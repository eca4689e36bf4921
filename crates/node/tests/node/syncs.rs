//! Nothing is told, to the user or to other peers, that a power cut could still take back.
//!
//! A killed process loses nothing that it has written, so no kill can show this. Here a peer runs under `strace`, and
//! its system calls are replayed on a disk that keeps only what POSIX promises.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io::{IoSlice, Write};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::mpsc::{self, Sender};

use swarmstep_node::disk::{MARK_FILES, VOTES_FILE, state_files, update_files};
use swarmstep_node::{Node, Observer};
use swarmstep_protocol::{Assurance, Note, Seal};
use swarmstep_tensor::Chunk;

use crate::toy::{PATIENCE, Toy, allow_two_voters, founder, newcomer, until_voters};

const TEST: &str = "syncs::every_epoch_checkpoint_update_vote_and_handover_is_synced_before_it_counts";
/// Set in the process that is traced, to the folder that it works in.
const HOME_VARIABLE: &str = "SWARMSTEP_TRACED_HOME";
/// Neither folder is there at first.
const FOLDER: &str = "runs/peer";
const TOLD_FILE: &str = "told";
/// Each anchor that is made is written here in parts: its body's hash, its body, the whole of it, and if it is a handover.
const ANCHORS_FILE: &str = "anchors";
const HANDOVERS_FILE: &str = "handovers.log";
const CHECKPOINTS_IN_A_LIFE: usize = 2;
/// Only calls that succeed are listed, each as it ends. Syncs are slowed, so that whoever does not wait is seen.
const STRACE_OPTIONS: [&str; 6] = [
    "--follow-forks",
    "--successful-only",
    "-yxs4096",
    "--trace=/^(write|writev|pwrite64|fsync|fdatasync|rename.*|mkdir.*)$",
    "--inject=fsync,fdatasync:delay_enter=10ms",
    "--output",
];

/// Writes what the peer tells it to a file at once, which gives that its place among the system calls.
struct Teller {
    told: File,
    anchors: Anchors,
    stored: Sender<()>,
}

impl Observer for Teller {
    fn note(&mut self, note: &Note) {
        match note {
            Note::Stored { epoch, .. } => {
                self.told.write_all(format!("stored {epoch}").as_bytes()).unwrap();
                let _ = self.stored.send(());
            }
            Note::Journaled { epoch, .. } => self.told.write_all(format!("journaled {epoch}").as_bytes()).unwrap(),
            Note::VoteFile(id) => self.told.write_all(format!("votes {}", id.0).as_bytes()).unwrap(),
            _ => self.anchors.note(note),
        }
    }

    fn adopt(&mut self, seal: &Seal, _: &[Chunk], _: Assurance) {
        self.told.write_all(format!("epoch {}", seal.epoch).as_bytes()).unwrap();
    }
}

/// Does the same for the anchors that a peer makes. With two voters at most, each has the founder's votes.
struct Anchors(File);

impl Observer for Anchors {
    fn note(&mut self, note: &Note) {
        if let Note::Anchored { anchor, .. } = note {
            let (hash, is_handover) = (anchor.body.hash(), [u8::from(anchor.body.voters.is_some()), 0]);
            let (body, whole) = (postcard::to_stdvec(&anchor.body).unwrap(), postcard::to_stdvec(anchor).unwrap());
            let parts = [&hash.0[..], &body, &whole, &is_handover].map(IoSlice::new);
            assert_eq!(self.0.write_vectored(&parts).unwrap(), parts.iter().map(|part| part.len()).sum::<usize>());
        }
    }
}

/// The founder, whose disk is watched, and a second peer, who makes for a handover.
fn live(home: &Path) {
    allow_two_voters();
    let (stored, checkpoints) = mpsc::channel();
    let anchors = || Anchors(File::options().create(true).append(true).open(home.join(ANCHORS_FILE)).unwrap());
    let teller = Teller { told: File::create(home.join(TOLD_FILE)).unwrap(), anchors: anchors(), stored };
    let first = Node::start(founder(&home.join(FOLDER)), Some(Toy), teller).unwrap();
    let second = Node::start(newcomer(&home.join("second"), first.listen_address()), Some(Toy), anchors()).unwrap();
    until_voters(&[&home.join(FOLDER), &home.join("second")], 2);
    (0..CHECKPOINTS_IN_A_LIFE).for_each(|_| checkpoints.recv_timeout(PATIENCE).unwrap());
    for node in [first, second] {
        node.handle().leave();
        node.wait().unwrap();
    }
}

fn live_twice(home: &Path) {
    live(home);
    // As if it had been killed between naming a file and syncing the name.
    let folder = home.join(FOLDER);
    // A kill leaves no such file, and deleting it at the next start would sync the folder.
    fs::remove_file(folder.join("last-epoch")).unwrap();
    for file in [state_files(&folder).unwrap(), update_files(&folder).unwrap(), vec![folder.join(VOTES_FILE)]].concat()
    {
        fs::rename(&file, &file).unwrap();
    }
    live(home);
}

#[derive(Default)]
struct Disk {
    /// Each file's last write, or all of them for the log of handovers.
    written: HashMap<PathBuf, String>,
    /// The same as of its last sync. It is missing from its next write on, which a power cut could tear.
    synced: HashMap<PathBuf, String>,
    /// Files and folders whose own folders have not been synced since they were named.
    unlisted: HashSet<PathBuf>,
}

impl Disk {
    fn write(&mut self, file: PathBuf, bytes: &str) {
        self.synced.remove(&file);
        if !self.written.contains_key(&file) {
            self.unlisted.insert(file.clone());
        }
        let before = self.written.remove(&file).filter(|_| file.ends_with(HANDOVERS_FILE));
        self.written.insert(file, before.unwrap_or_default() + bytes);
    }

    fn sync(&mut self, path: PathBuf) {
        self.unlisted.retain(|name| name.parent() != Some(&path));
        self.synced.extend(self.written.get(&path).cloned().map(|bytes| (path, bytes)));
    }

    fn rename(&mut self, from: &Path, to: &Path) {
        let bytes = self.synced.remove(from).unwrap_or_else(|| panic!("{to:?} was named before it was synced"));
        self.written.insert(to.into(), bytes.clone());
        self.synced.insert(to.into(), bytes);
        self.unlisted.insert(to.into());
    }

    /// The founder's files that would outlast a power cut now.
    fn safe(&self) -> impl Iterator<Item = (&str, &str)> {
        let listed = self.synced.iter().filter(|(file, _)| file.ancestors().all(|name| !self.unlisted.contains(name)));
        let founders = listed.filter(|(file, _)| file.ancestors().any(|folder| folder.ends_with(FOLDER)));
        founders.map(|(file, bytes)| (file.file_name().unwrap().to_str().unwrap(), bytes.as_str()))
    }

    fn file(&self, name: &str) -> Option<&str> {
        self.safe().find(|(found, _)| *found == name).map(|(_, bytes)| bytes)
    }

    /// A mark ends with its epoch, in eight bytes of little endian, which `strace` gives in hex.
    fn mark(&self) -> Option<u64> {
        let byte = |hex| u64::from_str_radix(hex, 16).unwrap();
        let copies = self.safe().filter(|(name, _)| MARK_FILES.contains(name));
        copies.map(|(_, bytes)| bytes.rsplit("\\x").take(8).fold(0, |epoch, hex| epoch << 8 | byte(hex))).max()
    }

    fn has(&self, epoch: u64, extension: &str) -> bool {
        self.safe().any(|(name, _)| name.starts_with(&format!("{epoch:012}-")) && name.ends_with(extension))
    }
}

/// An anchor's encodings, as `strace` gives them.
struct Made<'a> {
    hash: &'a str,
    body: &'a str,
    whole: &'a str,
    is_handover: bool,
}

/// What has been told, and checked.
#[derive(Default)]
struct Replay<'a> {
    disk: Disk,
    /// Each vote file that has been safe, oldest first.
    votes: Vec<String>,
    anchors: Vec<Made<'a>>,
    counts: HashMap<&'a str, usize>,
}

impl<'a> Replay<'a> {
    fn take(&mut self, line: &'a str) {
        // Such as: 4711 write(9</home/runs/peer/mark.0>, "\x07\x00", 2) = 2
        let Some((call, arguments)) = line.split_once('(') else { return };
        let file = PathBuf::from(arguments.split(['<', '>']).nth(1).unwrap_or_default());
        let texts: Vec<&str> = arguments.split('"').skip(1).step_by(2).collect();
        if file.ends_with(TOLD_FILE) {
            let (what, number) = texts[0].split_once(' ').unwrap();
            self.check_told(what, number.parse().unwrap());
        } else if file.ends_with(ANCHORS_FILE) {
            self.check_made(Made {
                hash: texts[0],
                body: texts[1],
                whole: texts[2],
                is_handover: texts[3].starts_with("\\x01"),
            });
        } else if call.contains("write") {
            self.disk.write(file, texts.first().unwrap_or(&""));
        } else if call.contains("sync") {
            self.disk.sync(file);
            self.votes.extend(self.disk.file(VOTES_FILE).map(Into::into));
        } else if call.contains("rename") {
            self.disk.rename(texts[0].as_ref(), texts[1].as_ref());
            if Path::new(texts[1]).ends_with(Path::new(FOLDER).join(VOTES_FILE)) {
                self.check_handovers(texts[1].as_ref());
            }
        } else if call.contains("mkdir") {
            self.disk.unlisted.insert(texts[0].into());
        }
    }

    fn check_told(&mut self, what: &'a str, number: u64) {
        let has = |extension| self.disk.has(number, extension);
        let (kind, is_safe) = match what {
            "epoch" => (what, self.disk.mark() >= Some(number)),
            "votes" => (what, self.disk.file(VOTES_FILE).is_some()),
            "journaled" if !has(".safetensors") => ("update", has(".update")),
            _ => (what, has(".safetensors")),
        };
        assert!(is_safe, "{what} {number} was told before it was synced");
        *self.counts.entry(kind).or_default() += 1;
    }

    /// A prevote names the body by its hash. The lock, which the precommit stands on, has all of it.
    fn check_made(&mut self, anchor: Made<'a>) {
        let locked = self.votes.iter().position(|file| file.contains(anchor.body));
        let before = &self.votes[..locked.expect("a precommit was counted before its lock was synced")];
        assert!(before.iter().any(|file| file.contains(anchor.hash)), "a prevote was counted before it was synced");
        *self.counts.entry("anchor").or_default() += 1;
        self.anchors.push(anchor);
    }

    /// A vote file may reach the disk from when it is named, and its anchor is of no use without the handovers.
    fn check_handovers(&mut self, votes: &Path) {
        let known = self.anchors.iter().rposition(|anchor| self.disk.synced[votes].contains(anchor.whole));
        for handover in self.anchors[..known.map_or(0, |newest| newest + 1)].iter().filter(|it| it.is_handover) {
            let is_safe = self.disk.file(HANDOVERS_FILE).is_some_and(|log| log.contains(handover.whole));
            assert!(is_safe, "a vote file was named before its handovers were synced");
            *self.counts.entry("handover").or_default() += 1;
        }
    }
}

#[test]
fn every_epoch_checkpoint_update_vote_and_handover_is_synced_before_it_counts() {
    if let Some(home) = std::env::var_os(HOME_VARIABLE) {
        return live_twice(home.as_ref());
    }
    let home = tempfile::tempdir().unwrap();
    let trace = home.path().join("trace");
    let mut strace = Command::new("strace");
    strace.args(STRACE_OPTIONS).arg(&trace).arg(std::env::current_exe().unwrap()).args(["--exact", TEST]);
    let ran = strace.env(HOME_VARIABLE, home.path().canonicalize().unwrap()).output().expect("this test needs strace");
    assert!(ran.status.success(), "{ran:?}");
    let (trace, mut replay) = (fs::read_to_string(trace).unwrap(), Replay::default());
    trace.lines().for_each(|line| replay.take(line));
    let counts = replay.counts;
    assert!(
        ["epoch", "stored", "update", "votes", "anchor", "handover"].iter().all(|it| counts.contains_key(it)),
        "{counts:?}"
    );
    assert!(counts["stored"] >= 2 * CHECKPOINTS_IN_A_LIFE && counts["epoch"] > counts["stored"], "{counts:?}");
}

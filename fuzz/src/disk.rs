//! The small files of a peer's folder.

#![allow(dead_code)]

#[path = "../../crates/node/src/disk/error.rs"]
mod error;
#[path = "../../crates/node/src/disk/file.rs"]
mod file;
#[path = "../../crates/node/src/disk/mark.rs"]
mod mark;
#[path = "../../crates/node/src/disk/seal_log.rs"]
mod seal_log;

use std::fs;

use swarmstep_protocol::{Charter, Epoch, Seal};
use swarmstep_tensor::Stage;
use tempfile::tempdir;

use self::mark::Mark;
use self::seal_log::{SealLog, read_seals};
use crate::Seeds;
use crate::protocol::real_seals;
use crate::swarm;

/// Whatever is in one copy of the mark, the other still counts.
pub fn mark(bytes: &[u8]) {
    let folder = tempdir().unwrap();
    fs::write(folder.path().join("mark.0"), bytes).unwrap();
    fs::write(folder.path().join("mark.1"), file::checksummed(&300u64.to_le_bytes())).unwrap();
    assert!(Mark::of(folder.path()).read().unwrap() >= Epoch(300));
}

/// Whatever is in the log, it can be read, opened and appended to.
pub fn seal_log(bytes: &[u8]) {
    let (folder, seal) = (tempdir().unwrap(), Seal::genesis(&swarm::charter()));
    fs::write(folder.path().join("seals.log"), bytes).unwrap();
    read_seals(folder.path()).unwrap().0.for_each(drop);
    SealLog::open(folder.path()).unwrap().append(&seal.unchecked()).unwrap();
    assert_eq!(read_seals(folder.path()).unwrap().0.last().unwrap().unwrap().proposal.hash(), seal.hash());
}

/// A charter, behind its checksum.
pub fn charter(bytes: &[u8]) {
    if let Ok(charter) = postcard::from_bytes::<Charter>(bytes) {
        assert!(
            charter.chunk_bytes(Stage::Update) <= charter.bytes(Stage::Update)
                && charter.gradient_bytes() <= charter.state_bytes()
        );
        Seal::genesis(&charter).rank();
    }
}

pub fn seeds() -> Seeds {
    let folder = tempdir().unwrap();
    let mut log = SealLog::open(folder.path()).unwrap();
    real_seals().iter().take(3).for_each(|seal| log.append(seal).unwrap());
    vec![
        ("mark", file::checksummed(&7u64.to_le_bytes())),
        ("seal_log", fs::read(folder.path().join("seals.log")).unwrap()),
        ("charter", postcard::to_stdvec(&swarm::charter()).unwrap()),
    ]
}

//! The small files of a peer's folder.

#![allow(dead_code)]

#[path = "../../crates/node/src/disk/error.rs"]
mod error;
#[path = "../../crates/node/src/disk/file.rs"]
mod file;
#[path = "../../crates/node/src/disk/format.rs"]
mod format;
#[path = "../../crates/node/src/disk/lock.rs"]
mod lock;
#[path = "../../crates/node/src/disk/mark.rs"]
mod mark;
#[path = "../../crates/node/src/disk/page.rs"]
mod page;
#[path = "../../crates/node/src/disk/place.rs"]
mod place;
#[path = "../../crates/node/src/disk/seal_log.rs"]
mod seal_log;
#[path = "../../crates/node/src/disk/token.rs"]
mod token;
#[path = "../../crates/node/src/disk/updates.rs"]
mod updates;
#[path = "../../crates/node/src/disk/votes.rs"]
mod votes;

use std::fs;
use std::path::{Path, PathBuf};

use swarmstep_protocol::{Anchor, AnchorLog, Charter, Epoch, Seal, VoteFile};
use swarmstep_tensor::{Chunk, Hash, Stage};
use tempfile::tempdir;

use self::mark::Mark;
use self::page::Page;
use self::seal_log::{SealLog, read_seals};
use self::updates::{Updates, update_files};
use self::votes::{HANDOVERS_FILE, VOTES_FILE, Votes, read_votes};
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
    SealLog::open(folder.path()).unwrap().append_all([seal.unchecked()]).unwrap();
    assert_eq!(read_seals(folder.path()).unwrap().0.last().unwrap().unwrap().proposal.hash(), seal.hash());
}

/// Whatever is in the vote file and among the handovers, as it is or behind a checksum, both can be read and written.
pub fn votes(bytes: &[u8]) {
    let checksummed = [&Hash::of(bytes).0[..], bytes].concat();
    let record = [&(checksummed.len() as u32).to_le_bytes()[..], &checksummed].concat();
    for (file, log) in [(bytes, bytes), (&checksummed, &record)] {
        let folder = tempdir().unwrap();
        fs::write(folder.path().join(VOTES_FILE), file).unwrap();
        fs::write(folder.path().join(HANDOVERS_FILE), log).unwrap();
        let (mut votes, _, mut handovers) = Votes::open(folder.path()).unwrap();
        votes.write(&VoteFile::founders(), &[first_anchor()], false).unwrap();
        handovers.push(first_anchor());
        assert_eq!(read_votes(folder.path()).unwrap(), (Some(VoteFile::founders()), handovers));
    }
}

/// Whatever is in a stored update's file, it is cleared away or listed, and gives a whole update or an error.
pub fn update(bytes: &[u8]) {
    let (folder, charter) = (tempdir().unwrap(), swarm::charter());
    let (seal, path) = (Seal::genesis(&charter), store_update(folder.path()));
    fs::write(&path, bytes).unwrap();
    let (updates, listed) = Updates::open(folder.path(), &mut Vec::new()).unwrap();
    assert_eq!(listed.len(), usize::from(path.exists()));
    // As if it had been damaged since the peer started.
    fs::write(&path, bytes).unwrap();
    if let Ok(chunks) = updates.load(&charter, &seal) {
        assert_eq!(
            chunks.into_iter().map(|chunk| chunk.decode().len() as u64).sum::<u64>(),
            charter.model.parameters()
        );
    }
}

fn first_anchor() -> Anchor {
    AnchorLog::new(&swarm::charter(), swarm::id(0).key).anchor().clone()
}

/// Stores an update under the first seal, and gives its file.
fn store_update(folder: &Path) -> PathBuf {
    let charter = swarm::charter();
    let update: Vec<Chunk> = charter.model.cut(&vec![1.0; charter.model.parameters() as usize]);
    let (updates, _) = Updates::open(folder, &mut Vec::new()).unwrap();
    updates.store(&Seal::genesis(&charter), update.into_iter().map(Page::new).collect()).unwrap();
    update_files(folder).unwrap().remove(0)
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
    log.append_all(real_seals().iter().take(3).cloned()).unwrap();
    Votes::open(folder.path())
        .unwrap()
        .0
        .write(&VoteFile::founders(), &[first_anchor(), first_anchor()], false)
        .unwrap();
    vec![
        ("votes", file::intact(&fs::read(folder.path().join(VOTES_FILE)).unwrap()).unwrap().to_vec()),
        ("votes", postcard::to_stdvec(&first_anchor()).unwrap()),
        ("votes", fs::read(folder.path().join(HANDOVERS_FILE)).unwrap()),
        ("update", fs::read(store_update(folder.path())).unwrap()),
        ("mark", file::checksummed(&7u64.to_le_bytes())),
        ("seal_log", fs::read(folder.path().join("seals.log")).unwrap()),
        ("charter", postcard::to_stdvec(&swarm::charter()).unwrap()),
    ]
}

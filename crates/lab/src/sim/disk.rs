//! A machine's disk, which outlasts its processes.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use rand::{Rng, RngExt};
use swarmstep_protocol::{Anchor, Epoch, Payload, Seal, StoredState, VoteFile};
use swarmstep_tensor::Hash;

use super::symbol;
use crate::director::DiskFaults;

/// A state, as it was written.
#[derive(Clone)]
pub struct File {
    pub seal: Seal,
    pub state: Arc<[Payload]>,
    pub checkpoint: bool,
}

/// One atomic change to a disk.
pub enum Write {
    Mark(Epoch),
    Store(File),
    Delete(Hash),
    StoreUpdate(Seal, Arc<[Payload]>),
    DeleteUpdate(Hash),
    StoreShards(Seal, Vec<(u32, Payload)>),
    StoreDownload(Option<(Seal, Vec<Option<Payload>>)>),
    Votes(Box<VoteFile>, Vec<Anchor>, bool),
}

#[derive(Clone, Default)]
pub struct Disk {
    pub mark: Epoch,
    /// By the hash of the seal.
    pub files: BTreeMap<Hash, File>,
    pub updates: BTreeMap<Hash, (Seal, Arc<[Payload]>)>,
    pub shards: Option<(Seal, BTreeMap<u32, Payload>)>,
    pub download: Option<(Seal, Vec<Option<Payload>>)>,
    pub votes: Option<VoteFile>,
    pub handovers: Vec<Anchor>,
    /// Whether the machine's memory has a token for this vote file. A reboot loses it, and no other file has it.
    pub has_token: bool,
    pub remembered: Vec<SocketAddr>,
    /// While it is full, nothing can be written.
    pub full: bool,
    /// While it is slow, every write takes long.
    pub slow: bool,
    pub faults: Faults,
}

/// What events have done to a disk, and what has come of that so far.
#[derive(Clone, Copy, Default)]
pub struct Faults {
    pub ordered: DiskFaults,
    /// Whether a state or an update has not fitted. Only then does a node ask for room before it writes its mark.
    lacks_room: bool,
    /// The last firing whose read has failed.
    misread: Option<u32>,
}

impl Faults {
    /// Whether the read that ends now fails.
    pub fn fail_read(&mut self) -> bool {
        let fails = self.ordered.misread > self.misread;
        self.misread = self.misread.max(self.ordered.misread);
        fails
    }

    /// A new process has yet to find out.
    pub fn restart(&mut self, ordered: DiskFaults) {
        (self.ordered, self.lacks_room) = (ordered, false);
    }

    fn refuse(&mut self, write: &Write) -> bool {
        let is_bulky = matches!(write, Write::Store(_) | Write::StoreUpdate(..));
        self.lacks_room = self.ordered.over_quota && (self.lacks_room || is_bulky);
        if let Write::Mark(_) = write { self.lacks_room } else { self.ordered.over_quota }
    }
}

impl Disk {
    /// Says whether it worked.
    pub fn write(&mut self, write: Write) -> bool {
        match write {
            Write::Delete(seal) => drop(self.files.remove(&seal)),
            Write::DeleteUpdate(seal) => drop(self.updates.remove(&seal)),
            Write::StoreDownload(None) => self.download = None,
            _ if self.full || self.faults.refuse(&write) => return false,
            Write::Mark(epoch) => self.mark = epoch,
            Write::Store(file) => drop(self.files.insert(file.seal.hash(), file)),
            Write::StoreUpdate(seal, update) => drop(self.updates.insert(seal.hash(), (seal, update))),
            Write::StoreShards(seal, states) => self.shards = Some((seal, states.into_iter().collect())),
            Write::StoreDownload(download) => self.download = download,
            Write::Votes(file, handovers, is_vouched) => {
                self.handovers.extend(handovers);
                (self.votes, self.has_token) = (Some(*file), is_vouched);
            }
        }
        true
    }

    /// Whether a vote file could be written now.
    pub fn takes_files(&self) -> bool {
        !self.full && !self.faults.ordered.over_quota && !self.faults.ordered.stalled
    }

    pub fn load(&self, seal: Hash) -> Option<Vec<Payload>> {
        Some(self.files.get(&seal).map(|file| file.state.to_vec()).unwrap_or_default())
    }

    pub fn load_update(&self, seal: Hash) -> Option<Vec<Payload>> {
        Some(self.updates.get(&seal).map(|(_, update)| update.to_vec()).unwrap_or_default())
    }

    /// See [`Work::LoadShards`](swarmstep_protocol::Work::LoadShards).
    pub fn load_shards(&mut self, seal: &Seal, count: u32) -> Vec<Payload> {
        self.shards.take_if(|(stored, _)| stored.closed < seal.closed);
        let Some((stored, states)) = &self.shards else { return Vec::new() };
        let fits = (stored.closed, stored.state_root()) == (seal.closed, seal.state_root());
        let state = |shard| states.get(&shard).filter(|_| fits).cloned();
        (0..count).map(|shard| state(shard).unwrap_or_else(|| Payload::hollow(seal.hash()))).collect()
    }

    pub fn load_download(&self) -> Option<Vec<Payload>> {
        let payload = |chunk: &Option<Payload>| chunk.clone().unwrap_or_else(|| Payload::hollow(Hash::default()));
        Some(self.download.as_ref()?.1.iter().map(payload).collect())
    }

    pub fn listing(&self) -> Vec<StoredState> {
        self.files
            .values()
            .map(|file| StoredState { seal: file.seal.unchecked(), checkpoint: file.checkpoint })
            .collect()
    }

    pub fn wipe(&mut self) {
        *self = Self { full: self.full, slow: self.slow, faults: self.faults, ..Self::default() };
    }

    /// Goes back to what was on it earlier. A vote file that is copied back is not in its old place.
    pub fn restore(&mut self, mut earlier: Self, by_copy: bool) {
        earlier.votes = earlier.votes.map(|file| if by_copy { file.copied() } else { file });
        *self = Self { full: self.full, slow: self.slow, faults: self.faults, has_token: false, ..earlier };
    }

    /// Cuts every stored state and update in half.
    pub fn tear(&mut self) {
        (self.shards, self.download) = (None, None);
        self.contents().for_each(|chunks| *chunks = chunks[..chunks.len() / 2].into());
    }

    /// Flips bytes in every stored state and update.
    pub fn corrupt(&mut self, rng: &mut impl Rng) {
        (self.shards, self.download) = (None, None);
        for chunks in self.contents().filter(|chunks| !chunks.is_empty()) {
            let mut damaged = chunks.to_vec();
            let at = rng.random_range(0..damaged.len());
            damaged[at] = symbol::damaged(&damaged[at], rng.random());
            *chunks = damaged.into();
        }
    }

    fn contents(&mut self) -> impl Iterator<Item = &mut Arc<[Payload]>> {
        let states = self.files.values_mut().map(|file| &mut file.state);
        states.chain(self.updates.values_mut().map(|(_, update)| update))
    }
}

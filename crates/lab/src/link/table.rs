//! The state of the emulated network, in memory that the launcher shares with every peer.

use std::fs::File;
use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use memmap2::MmapRaw;
use nix::sys::memfd::{MFdFlags, memfd_create};

use super::address;
use super::berth::Berth;
use crate::scenario::{Link, Punchability};

/// How many partitions one peer can be in at once.
const CUTS_MAX: usize = 32;

/// One [`Row`] for each enrolled peer. It lives in no folder, and is gone when its last process ends.
#[derive(Debug)]
pub struct Table {
    file: File,
    map: MmapRaw,
}

/// One peer's link. The launcher writes the settings; the peer adds to the counters.
#[derive(Debug)]
#[repr(C)]
pub struct Row {
    /// 0 is not limited.
    up_bytes_per_s: AtomicU64,
    down_bytes_per_s: AtomicU64,
    latency_us: AtomicU64,
    lost_per_million: AtomicU64,
    undialable: AtomicU64,
    /// The bits of a [`Punchability`]'s share, and its luck.
    punchability: [AtomicU64; 2],
    /// A packed [`Berth`]; 0 if the whole lab is on this machine.
    berth: AtomicU64,
    moves: AtomicU64,
    /// Goes up by one at each freezing and each waking, so it is odd while the peer is frozen.
    naps: AtomicU64,
    /// Packed [`Cut`]s; 0 is a free place.
    cuts: [AtomicU64; CUTS_MAX],
    /// They run on across the peer's lives, and survive SIGKILL.
    pub counters: Counters,
}

/// What a peer's link has done so far.
#[derive(Debug)]
#[repr(C)]
pub struct Counters {
    /// Bytes that have left its uplink.
    pub sent_bytes: AtomicU64,
    /// How often it has waited for bytes to become due.
    pub timers: AtomicU64,
    /// How many of those waits ended so late that the machine, not the link, set the pace.
    pub late_timers: AtomicU64,
}

/// A peer's place in one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cut {
    /// Which partition.
    pub partition: u32,
    /// Which of its islands.
    pub island: u32,
    /// Whether the island still hears those outside it.
    pub one_way: bool,
}

/// A peer would be in more partitions at once than a row has room for.
#[derive(Debug, thiserror::Error)]
#[error("a peer cannot be in more than {CUTS_MAX} partitions at once")]
pub struct TooManyCuts;

const TAKEN: u64 = 1;
const ONE_WAY: u64 = 2;

impl Cut {
    fn pack(self) -> u64 {
        u64::from(self.partition) << 32 | u64::from(self.island << 2) | if self.one_way { ONE_WAY } else { 0 } | TAKEN
    }
}

impl Table {
    /// A network of so many peers, all dialable, with no limit and no delay.
    pub fn create(peers: usize) -> io::Result<Self> {
        if peers > address::PEERS_MAX {
            return Err(io::ErrorKind::AddrNotAvailable.into());
        }
        let file = File::from(memfd_create("swarmstep-links", MFdFlags::MFD_CLOEXEC)?);
        file.set_len((peers * size_of::<Row>()) as u64)?;
        Ok(Self { map: MmapRaw::map_raw(&file)?, file })
    }

    /// Where other processes can [`open`](Self::open) the table while this one has it.
    pub fn path(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", std::process::id(), self.file.as_raw_fd()).into()
    }

    /// The table that another process made.
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = File::options().read(true).write(true).open(path)?;
        Ok(Self { map: MmapRaw::map_raw(&file)?, file })
    }

    /// The rows, by the peers' indices.
    #[allow(unsafe_code, reason = "there is no safe way to see shared memory as atomics")]
    pub fn rows(&self) -> &[Row] {
        // SAFETY: the mapping is page-aligned, lives as long as `self` and is never resized. A row is nothing but
        // atomic integers, so any bytes are a valid row, and other processes may write them at any time.
        unsafe { std::slice::from_raw_parts(self.map.as_ptr().cast(), self.map.len() / size_of::<Row>()) }
    }

    /// Where a peer is now.
    pub fn ip(&self, peer: usize) -> Ipv4Addr {
        address::of(peer, self.rows()[peer].moves.load(SeqCst))
    }

    /// The peer that has, or had, this address.
    pub(super) fn owner(&self, ip: IpAddr) -> Option<usize> {
        address::owner(ip).filter(|peer| *peer < self.rows().len())
    }
}

impl Row {
    /// Sets the rates, the latency and the loss. Bytes that are queued already keep their times.
    pub fn set_link(&self, link: Link) {
        let bytes_per_s = |mbit: Option<f64>| mbit.map_or(0, |mbit| ((mbit * 1e6 / 8.0) as u64).max(1));
        self.up_bytes_per_s.store(bytes_per_s(link.up_mbit), SeqCst);
        self.down_bytes_per_s.store(bytes_per_s(link.down_mbit), SeqCst);
        self.latency_us.store((link.latency_ms * 1e3) as u64, SeqCst);
        self.lost_per_million.store((link.loss_percent * 1e4) as u64, SeqCst);
    }

    /// Sets whether dials to the peer are answered.
    pub fn set_dialable(&self, dialable: bool) {
        self.undialable.store(u64::from(!dialable), SeqCst);
    }

    /// Sets to whom it can punch a hole if they are not.
    pub fn set_punchability(&self, Punchability { share, luck }: Punchability) {
        self.punchability[0].store(share.to_bits(), SeqCst);
        self.punchability[1].store(luck, SeqCst);
    }

    /// Says where the peer is in a lab of many hosts, before any peer starts.
    pub fn set_berth(&self, berth: Berth) {
        self.berth.store(berth.pack(), SeqCst);
    }

    /// Says that the peer's process is frozen, so that its kernel does not answer dials for it, or is no longer.
    pub fn set_frozen(&self, frozen: bool) {
        if self.is_frozen() != frozen {
            self.naps.fetch_add(1, SeqCst);
        }
    }

    /// Moves the peer to a new address.
    pub fn readdress(&self) {
        self.moves.fetch_add(1, SeqCst);
    }

    /// Puts the peer on these islands and no others. One that it stays on is never lifted, even for a moment.
    pub fn set_cuts(&self, cuts: impl IntoIterator<Item = Cut>) -> Result<(), TooManyCuts> {
        let wanted: Vec<u64> = cuts.into_iter().map(Cut::pack).collect();
        for cut in wanted.iter().filter(|cut| !self.has(**cut)) {
            self.cuts.iter().find(|place| place.load(SeqCst) == 0).ok_or(TooManyCuts)?.store(*cut, SeqCst);
        }
        for place in self.cuts.iter().filter(|place| !wanted.contains(&place.load(SeqCst))) {
            place.store(0, SeqCst);
        }
        Ok(())
    }

    /// Whether no partition stops this peer's bytes on their way to `other`.
    pub(super) fn reaches(&self, other: &Self) -> bool {
        self.cuts().all(|cut| other.has(cut)) && other.cuts().all(|cut| cut & ONE_WAY != 0 || self.has(cut))
    }

    /// Whether the peer is on an island of any partition.
    pub fn is_cut_off(&self) -> bool {
        self.cuts().next().is_some()
    }

    pub(crate) fn berth(&self) -> Option<Berth> {
        Berth::unpack(self.berth.load(SeqCst))
    }

    pub(super) fn is_dialable(&self) -> bool {
        self.undialable.load(SeqCst) == 0
    }

    /// Whether its NAT lets in datagrams from `other`, once some have gone there.
    pub(super) fn takes_replies_from(&self, other: &Self) -> bool {
        let [ours, theirs] = [self, other].map(|Self { punchability: [share, luck], .. }| Punchability {
            share: f64::from_bits(share.load(Relaxed)),
            luck: luck.load(Relaxed),
        });
        other.is_dialable() || ours.joins(theirs)
    }

    /// The share of its packets that it loses, each way.
    pub(super) fn loss(&self) -> f64 {
        self.lost_per_million.load(Relaxed) as f64 / 1e6
    }

    pub(super) fn answers_dials(&self) -> bool {
        self.is_dialable() && !self.is_frozen()
    }

    pub(super) fn up_bytes_per_s(&self) -> Option<u64> {
        Some(self.up_bytes_per_s.load(Relaxed)).filter(|rate| *rate > 0)
    }

    pub(super) fn down_bytes_per_s(&self) -> Option<u64> {
        Some(self.down_bytes_per_s.load(Relaxed)).filter(|rate| *rate > 0)
    }

    pub(super) fn latency(&self) -> Duration {
        Duration::from_micros(self.latency_us.load(Relaxed))
    }

    /// A number that changes when the peer is frozen or woken.
    pub(super) fn naps(&self) -> u64 {
        self.naps.load(SeqCst)
    }

    pub(super) fn is_frozen(&self) -> bool {
        self.naps() % 2 == 1
    }

    fn cuts(&self) -> impl Iterator<Item = u64> {
        self.cuts.iter().map(|place| place.load(SeqCst)).filter(|cut| *cut != 0)
    }

    fn has(&self, cut: u64) -> bool {
        self.cuts().any(|own| own == cut)
    }
}

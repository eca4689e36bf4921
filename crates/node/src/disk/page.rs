//! A chunk whose values may be in memory or on the disk, and the shelf: nameless files for those that must make room.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use swarmstep_protocol::Contents;
use swarmstep_tensor::{Chunk, Coded, CodedBuffer, Format, Hash};

/// A file of the shelf is freed only with its last chunk, so each holds no more than this.
const SHELF_FILE_BYTES: u64 = 256 << 20;

/// A handle on a chunk. All clones see it move.
#[derive(Clone)]
pub(crate) struct Page(Arc<Mutex<Whereabouts>>);

/// A handle that does not keep the chunk.
pub(crate) struct WeakPage(Weak<Mutex<Whereabouts>>);

impl WeakPage {
    pub(crate) fn upgrade(&self) -> Option<Page> {
        self.0.upgrade().map(Page)
    }
}

#[derive(Clone)]
enum Whereabouts {
    /// With where a copy is on the shelf, if there is one.
    Memory(Coded, Option<Spot>),
    Disk(Spot),
}

/// Where a chunk was written, and what it was then.
#[derive(Clone)]
pub(super) struct Spot {
    file: Arc<Mutex<File>>,
    offset: u64,
    len: usize,
    gain_bytes: usize,
    format: Format,
    hash: Hash,
    peak: f32,
    is_on_shelf: bool,
}

impl Spot {
    pub(super) fn new(file: Arc<Mutex<File>>, offset: u64, chunk: &impl Contents) -> Self {
        Self {
            file,
            offset,
            len: chunk.value_count(),
            gain_bytes: chunk.gain_bytes(),
            format: chunk.format(),
            hash: chunk.hash(),
            peak: chunk.peak(),
            is_on_shelf: false,
        }
    }

    fn read(&self) -> io::Result<Coded> {
        let mut buffer = CodedBuffer::new(self.format, self.len, self.gain_bytes).map_err(io::Error::other)?;
        let mut file = lock(&self.file);
        file.seek(SeekFrom::Start(self.offset))?;
        file.read_exact(buffer.bytes_mut())?;
        drop(file);
        let chunk = buffer.finish();
        let changed = || io::Error::new(io::ErrorKind::InvalidData, "a chunk has changed on the disk");
        (chunk.hash() == self.hash).then_some(chunk).ok_or_else(changed)
    }
}

impl Page {
    pub(crate) fn new(chunk: impl Into<Coded>) -> Self {
        Self(Arc::new(Mutex::new(Whereabouts::Memory(chunk.into(), None))))
    }

    /// One that is on the disk.
    pub(super) fn stored(spot: Spot) -> Self {
        Self(Arc::new(Mutex::new(Whereabouts::Disk(spot))))
    }

    /// Its values. What comes from the disk is checked against its hash, and stays there.
    pub(crate) fn read(&self) -> io::Result<Coded> {
        match self.whereabouts() {
            Whereabouts::Memory(chunk, _) => Ok(chunk),
            Whereabouts::Disk(spot) => spot.read(),
        }
    }

    /// The same, but they are in memory from now on.
    pub(crate) fn recall(&self) -> io::Result<Coded> {
        match self.whereabouts() {
            Whereabouts::Memory(chunk, _) => Ok(chunk),
            Whereabouts::Disk(spot) => {
                let chunk = spot.read()?;
                // A frozen chunk would keep a state's file open, and its room taken, long after that was deleted.
                *lock(&self.0) = Whereabouts::Memory(chunk.clone(), Some(spot).filter(|spot| spot.is_on_shelf));
                Ok(chunk)
            }
        }
    }

    /// The same, for editing in place: other handles are left with a copy on the shelf, if it has room.
    pub(crate) fn take(self, shelf: &Shelf) -> io::Result<Chunk> {
        let chunk = self.read()?.decode();
        if Arc::strong_count(&self.0) > 1 {
            // If not, the chunk has two handles, and editing copies it.
            let _ = shelf.put(&self);
        }
        Ok(chunk)
    }

    pub(crate) fn downgrade(&self) -> WeakPage {
        WeakPage(Arc::downgrade(&self.0))
    }

    /// Has a chunk that is on the disk read from `file`, and gives the file that it had.
    #[cfg(test)]
    pub(crate) fn replace_file(&self, file: File) -> File {
        let Whereabouts::Disk(spot) = self.whereabouts() else { panic!("it is in memory") };
        std::mem::replace(&mut lock(&spot.file), file)
    }

    fn whereabouts(&self) -> Whereabouts {
        lock(&self.0).clone()
    }

    fn ask<T>(&self, in_memory: impl Fn(&Coded) -> T, on_disk: impl Fn(&Spot) -> T) -> T {
        match &*lock(&self.0) {
            Whereabouts::Memory(chunk, _) => in_memory(chunk),
            Whereabouts::Disk(spot) => on_disk(spot),
        }
    }
}

impl Contents for Page {
    fn value_count(&self) -> usize {
        self.ask(Coded::value_count, |spot| spot.len)
    }
    fn format(&self) -> Format {
        self.ask(Coded::format, |spot| spot.format)
    }
    fn hash(&self) -> Hash {
        self.ask(Coded::hash, |spot| spot.hash)
    }
    fn peak(&self) -> f32 {
        self.ask(Coded::peak, |spot| spot.peak)
    }
    fn gain_bytes(&self) -> usize {
        self.ask(Coded::gain_bytes, |spot| spot.gain_bytes)
    }
    fn is_shelved(&self) -> bool {
        self.ask(|_| false, |_| true)
    }
}

/// Its files have no names and are never synced: they end with their last chunk, or with the process.
pub(crate) struct Shelf {
    folder: PathBuf,
    /// The file that is being filled, and its length.
    open: Mutex<(Weak<Mutex<File>>, u64)>,
}

impl Shelf {
    pub(crate) fn new(folder: PathBuf) -> Self {
        Self { folder, open: Mutex::default() }
    }

    /// Takes a page's values out of memory. After a failure they are still there.
    pub(crate) fn put(&self, page: &Page) -> io::Result<()> {
        if let Whereabouts::Memory(chunk, copy) = page.whereabouts() {
            let spot = copy.map_or_else(|| self.write(&chunk), Ok)?;
            *lock(&page.0) = Whereabouts::Disk(spot);
        }
        Ok(())
    }

    fn write(&self, chunk: &Coded) -> io::Result<Spot> {
        let (bytes, mut open) = (chunk.bytes(), lock(&self.open));
        let (file, offset) = match open.0.upgrade().filter(|_| open.1 < SHELF_FILE_BYTES) {
            Some(file) => (file, open.1),
            None => (Arc::new(Mutex::new(tempfile::tempfile_in(&self.folder)?)), 0),
        };
        let mut writer = lock(&file);
        writer.seek(SeekFrom::Start(offset))?;
        writer.write_all(&bytes)?;
        *open = (Arc::downgrade(&file), offset + bytes.len() as u64);
        drop((writer, open));
        Ok(Spot { is_on_shelf: true, ..Spot::new(file, offset, chunk) })
    }
}

/// No panic can leave any of these half changed.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

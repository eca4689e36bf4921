//! What has come so far of a state that takes long to download, so that a restart can go on from there.
//!
//! The file has the seal, as an update's has, and then each chunk that is there, after its index (32 bits, little endian).

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::Path;

use swarmstep_protocol::{Seal, UncheckedSeal};
use swarmstep_tensor::{Coded, CodedBuffer, Format, Model};

use super::file;
use super::page::Page;
use super::updates::{read_seal, seal_header};

pub(super) const DOWNLOAD_FILE: &str = "state.download";

pub(crate) fn store_download(folder: &Path, seal: &Seal, chunks: Vec<Option<Page>>) -> io::Result<()> {
    file::replace(&folder.join(DOWNLOAD_FILE), |file| {
        file.write_all(&seal_header(seal))?;
        (0u32..).zip(chunks).filter_map(|(index, page)| Some((index, page?))).try_for_each(|(index, page)| {
            file.write_all(&index.to_le_bytes())?;
            file.write_all(&page.read()?.bytes())
        })
    })
}

pub(crate) fn delete_download(folder: &Path) -> io::Result<()> {
    file::patiently(|| fs::remove_file(folder.join(DOWNLOAD_FILE)))
}

/// The seal of the stored download, if there is one that is intact so far. It deletes any other.
pub(crate) fn download_seal(folder: &Path) -> Option<UncheckedSeal> {
    let path = folder.join(DOWNLOAD_FILE);
    _ = fs::remove_file(path.with_extension(file::UNFINISHED));
    let seal = read_seal(&mut File::open(path).ok()?).ok()?;
    if seal.is_none() {
        _ = delete_download(folder);
    }
    seal
}

/// Each of the model's chunks, as far as the file has it. None has been checked.
pub(crate) fn load_download(folder: &Path, model: &Model) -> io::Result<Vec<Option<Coded>>> {
    let mut file = File::open(folder.join(DOWNLOAD_FILE))?;
    read_seal(&mut file)?;
    let mut chunks = vec![None; model.state_chunks() as usize];
    while let Some((index, chunk)) = next_chunk(&mut file, model) {
        chunks[index as usize] = Some(chunk);
    }
    Ok(chunks)
}

fn next_chunk(file: &mut File, model: &Model) -> Option<(u32, Coded)> {
    let mut index = [0; size_of::<u32>()];
    file.read_exact(&mut index).ok()?;
    let index = Some(u32::from_le_bytes(index)).filter(|&index| index < model.state_chunks())?;
    let mut buffer = CodedBuffer::new(Format::F32, model.state_chunk_len(index), 0).ok()?;
    file.read_exact(buffer.bytes_mut()).ok()?;
    Some((index, buffer.finish()))
}

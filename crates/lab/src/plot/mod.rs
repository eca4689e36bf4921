//! Draws a run from its record alone: where each epoch's time went, the typical epoch, and the peers' memory.

mod epochs;
mod footprint;
mod page;
mod sweep;
#[cfg(test)]
mod tests;
mod timeline;
mod typical;

use std::path::{Path, PathBuf};
use std::{fs, io};

use crate::record::{History, Line};
use crate::report::{Footprint, Phased, Report};
use typical::Typical;

/// What the plots are called in a run's folder.
pub(crate) const FILES: [&str; 3] = ["epochs.svg", "timeline.svg", "memory.svg"];

/// Writes each plot for which the record has anything to show, and says which those were.
pub fn write(dir: &Path, lines: &[Line]) -> io::Result<Vec<PathBuf>> {
    let history = History::of(lines);
    let epochs = Phased::all(lines, &history);
    let plots = [
        (!epochs.is_empty()).then(|| epochs::draw(&epochs, lines)),
        Typical::of(&epochs, lines, &history).map(|typical| timeline::draw(&typical)),
        Footprint::of(lines).map(|footprint| footprint::draw(&footprint)),
    ];
    let write = |(name, svg): (&str, Option<page::Drawn<String>>)| {
        let file = dir.join(name);
        Some(svg?.map_err(io::Error::other).and_then(|svg| fs::write(&file, svg)).map(|()| file))
    };
    FILES.into_iter().zip(plots).filter_map(write).collect()
}

/// Writes the plot of one scenario's reports, each with how many peers were online, in rising order.
pub fn write_sweep(file: &Path, runs: &[(usize, Report)]) -> io::Result<()> {
    fs::write(file, sweep::draw(runs).map_err(io::Error::other)?)
}

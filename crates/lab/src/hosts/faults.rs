//! Reads the list of faults that were done to hosts from outside the lab.

use std::path::{Path, PathBuf};
use std::{fs, io};

use serde::Deserialize;
use serde::de::IntoDeserializer;

use crate::report::{FaultKind, OutsideFault};

/// No list names more hosts than this.
const PLACES_MAX: usize = 100_000;

/// Why a list of faults cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum FaultsError {
    /// The file cannot be read.
    #[error("cannot read {}: {}", .0.display(), .1)]
    Unreadable(PathBuf, io::Error),
    /// The line with this number, counted from 1, is not a fault.
    #[error(
        "line {0} of the faults is not `UNIX_S PLACES KIND`, such as `1800000000.5 0-24,30 cut`; the kinds are cut, \
         healed, destroyed, frozen, resumed, power_cut and degraded"
    )]
    Malformed(usize),
}

/// The faults in a file, in time order. Their times are still Unix times.
pub fn read_faults(path: &Path) -> Result<Vec<OutsideFault>, FaultsError> {
    parse(&fs::read_to_string(path).map_err(|error| FaultsError::Unreadable(path.into(), error))?)
}

pub(super) fn parse(text: &str) -> Result<Vec<OutsideFault>, FaultsError> {
    let mut faults = Vec::new();
    for (index, line) in text.lines().enumerate() {
        let words: Vec<_> = line.split('#').next().unwrap_or_default().split_whitespace().collect();
        if !words.is_empty() {
            faults.push(fault(&words).ok_or(FaultsError::Malformed(index + 1))?);
        }
    }
    faults.sort_by(|a, b| a.t.total_cmp(&b.t));
    Ok(faults)
}

fn fault(words: &[&str]) -> Option<OutsideFault> {
    let [t, places, kind] = *words else { return None };
    let kind: Result<_, serde::de::value::Error> = FaultKind::deserialize(kind.into_deserializer());
    let mut hosts = Vec::new();
    for range in places.split(',') {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        let (first, last): (usize, usize) = (first.parse().ok()?, last.parse().ok()?);
        hosts.extend((first <= last && last < PLACES_MAX).then_some(first..=last)?);
    }
    Some(OutsideFault { t: t.parse().ok().filter(|t: &f64| t.is_finite())?, hosts, kind: kind.ok()? })
}

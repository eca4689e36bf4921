//! The folders of this crate import only from those below them, so that there is no circle between folders.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

/// The lowest first, as in the table of docs/architecture.md.
const LAYERS: [&str; 15] = [
    "types",
    "format",
    "wire",
    "runtime",
    "transfer",
    "training",
    "replica",
    "storage",
    "membership",
    "allreduce",
    "commit",
    "round",
    "finality",
    "peer",
    "client",
];

pub(super) fn source() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("src")
}

fn name(path: &Path) -> &str {
    path.file_stem().unwrap().to_str().unwrap()
}

/// A folder's files and folders, apart from tests and models, which may import anything.
fn entries(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| !["tests", "model", "models", "fixtures"].contains(&name(path))).collect()
}

pub(super) fn files(path: PathBuf) -> Vec<PathBuf> {
    if path.is_dir() { entries(&path).into_iter().flat_map(files).collect() } else { vec![path] }
}

/// The lines that name anything but `allowed` folders from the crate's root. The root's exports would hide where an
/// item is from, so they are refused too. `depth` is how many `super`s lead from this module to the root.
fn upward_lines<'a>(code: &'a str, depth: usize, allowed: &[&str]) -> Vec<&'a str> {
    let is_allowed = |path: &str| allowed.contains(&path.split([':', ';']).next().unwrap());
    let goes_up = |line: &&str| {
        let line = line.split("//").next().unwrap().replace(&"super::".repeat(depth), "crate::");
        !line.split("crate::").skip(1).all(is_allowed)
    };
    code.lines().take_while(|line| *line != "mod tests {").filter(goes_up).collect()
}

#[test]
fn every_module_is_in_a_layer() {
    let found = entries(&source());
    let names: BTreeSet<&str> = found.iter().map(|path| name(path)).filter(|name| *name != "lib").collect();
    assert_eq!(names, BTreeSet::from(LAYERS));
}

#[test]
fn folders_import_only_downward() {
    let mut upward = Vec::new();
    for (height, layer) in LAYERS.iter().enumerate() {
        for file in files(source().join(layer)) {
            let depth = file.strip_prefix(source()).unwrap().iter().count() - usize::from(name(&file) == "mod");
            for line in upward_lines(&fs::read_to_string(&file).unwrap(), depth, &LAYERS[..=height]) {
                upward.push(format!("{}: {line}", file.display()));
            }
        }
    }
    assert!(upward.is_empty(), "move these items down, or pass them in:\n{}", upward.join("\n"));
}

#[test]
fn an_upward_import_is_found_however_it_is_written() {
    let upward = ["use crate::peer::Peer;", "use crate::Peer;", "use crate::{Peer, types};", "use super::super::peer;"];
    for line in upward {
        assert_eq!(upward_lines(line, 2, &["types"]), [line]);
    }
    let downward = "use crate::types::ids::Epoch;\nuse super::ids;\n/// See [`Peer`](crate::Peer).";
    assert!(upward_lines(downward, 2, &["types"]).is_empty());
}

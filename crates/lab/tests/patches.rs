//! The planted bugs are patches, which a change to the code can leave behind unnoticed.

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;

#[test]
fn every_planted_bug_still_applies() {
    let lab = Path::new(env!("CARGO_MANIFEST_DIR"));
    let files = fs::read_dir(lab.join("planted")).unwrap().map(|entry| entry.unwrap().path());
    let patches: Vec<_> = files.filter(|path| path.extension().is_some_and(|it| it == "patch")).collect();
    assert!(!patches.is_empty());
    for path in patches {
        let mut patch = Command::new("patch");
        patch.args(["-p1", "--dry-run", "--force", "--fuzz=0"]).current_dir(lab.join("../.."));
        let output = patch.stdin(File::open(&path).unwrap()).output().expect("`patch` should be installed");
        assert!(output.status.success(), "{}: {}", path.display(), String::from_utf8_lossy(&output.stdout));
    }
}

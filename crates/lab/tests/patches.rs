//! The planted bugs and the ablations are patches, which a change to the code can leave behind unnoticed.

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;

#[test]
fn every_planted_bug_and_ablation_still_applies() {
    let lab = Path::new(env!("CARGO_MANIFEST_DIR"));
    for folder in ["planted", "ablations"] {
        let files = fs::read_dir(lab.join(folder)).unwrap().map(|entry| entry.unwrap().path());
        let patches: Vec<_> = files.filter(|path| path.extension().is_some_and(|it| it == "patch")).collect();
        assert!(!patches.is_empty(), "{folder} has no patches");
        for path in patches {
            let mut patch = Command::new("patch");
            patch.args(["-p1", "--dry-run", "--force", "--fuzz=0"]).current_dir(lab.join("../.."));
            let output = patch.stdin(File::open(&path).unwrap()).output().expect("`patch` should be installed");
            assert!(output.status.success(), "{}: {}", path.display(), String::from_utf8_lossy(&output.stdout));
        }
    }
}

//! Folders that another version of swarmstep has made.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use crate::run::{RECIPE, Run};

pub fn files(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|it| if it.is_dir() { files(&it) } else { [(it.clone(), fs::read(it).unwrap())].into() }).collect()
}

#[test]
fn a_folder_in_an_earlier_or_a_later_format_is_refused_and_left_as_it_is() {
    // The first format had no line that named it.
    for line in ["", "swarmstep format 2\n", "swarmstep format 10\n"] {
        let run = Run::describe(RECIPE);
        run.succeed("init run.toml --dir office --peer 127.0.0.1:1");
        fs::rename(run.path("office/first-peer"), run.path("first")).unwrap();
        for charter in ["office/charter", "first/charter"].map(|name| run.path(name)) {
            let bytes = fs::read(&charter).unwrap();
            fs::write(charter, [line.as_bytes(), bytes.strip_prefix(b"swarmstep format 8\n").unwrap()].concat())
                .unwrap();
        }
        fs::create_dir_all(run.path("first/states")).unwrap();
        for name in ["votes", "seals.log", "handovers.log", "states/000000000002-00.safetensors"] {
            fs::write(run.path("first").join(name), "in another format").unwrap();
        }
        let before = files(&run.path(""));
        for command in [
            "join --dir first --no-upnp",
            "export --dir first model.safetensors",
            "export --dir first --offline model.safetensors",
            "audit first",
            "claim --dir first",
            "invite --dir office ada",
            "recover --dir office",
        ] {
            run.attempt(command).assert_refused("made by another version of swarmstep");
            assert!(files(&run.path("")) == before, "{command} has changed a file");
        }
    }
}

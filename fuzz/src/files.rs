//! Checkpoints, and the lab's scenarios and records.

use std::fs;
use std::path::Path;

use swarmstep_lab::record::{self, Line};
use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::sim;
use swarmstep_tensor::{Chunk, checkpoint};

use crate::Seeds;
use crate::swarm::charter;

fn state() -> Vec<Chunk> {
    charter().model.cut(&vec![0.5; charter().model.parameters() as usize])
}

/// A checkpoint is refused, or holds the state whose root it names. (The fuzzer does learn to rewrite both.)
pub fn checkpoint(bytes: &[u8]) {
    _ = checkpoint::read_metadata(bytes);
    if let Ok(read) = checkpoint::read(bytes, &charter().model) {
        let (len, rest) = bytes.split_first_chunk().unwrap();
        let (header, body) = rest.split_at(u64::from_le_bytes(*len) as usize);
        let header: serde_json::Value = serde_json::from_slice(header).unwrap();
        assert_eq!(header["__metadata__"]["swarmstep.root"], Chunk::root(&read.state).to_string());
        assert!(charter().model.fits_state(&read.state));
        assert!(read.state.iter().flat_map(|chunk| chunk.bytes().to_vec()).eq(body.iter().copied()));
    }
}

/// A scenario is refused, or can be written out and read again.
pub fn scenario(bytes: &[u8]) {
    match Scenario::parse(&String::from_utf8_lossy(bytes), &[]) {
        Ok(scenario) => assert_eq!(Scenario::parse(&scenario.to_toml(), &[]).unwrap(), scenario),
        Err(error) => assert!(!error.to_string().is_empty()),
    }
}

/// A record is refused, or each line can be written out and read again.
pub fn record(bytes: &[u8]) {
    for line in record::read(bytes).unwrap_or_default() {
        Line::from_json(&line.to_json()).unwrap();
    }
}

pub fn seeds() -> Seeds {
    let mut file = Vec::new();
    checkpoint::write(&mut file, &charter().model, &state(), &[("key".into(), "value".into())].into()).unwrap();
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../scenarios");
    let paths = fs::read_dir(&folder).unwrap().map(|entry| entry.unwrap().path());
    let scenarios = paths.filter(|path| path.is_file()).map(|path| ("scenario", fs::read(path).unwrap()));
    let played = sim::play(
        &Scenario::load(&folder.join("demo.toml"), &["run.staleness=0".into()]).unwrap(),
        &sim::Options::default(),
    );
    let lines = played.lines.iter().take(2000).map(|line| ("record", line.to_json().into_bytes()));
    scenarios.chain(lines).chain([("checkpoint", file)]).collect()
}

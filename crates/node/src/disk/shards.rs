//! A keeper's optimizer states, from when it leaves in good order until the next update is sealed.
//!
//! The file is a row of values, each after its length and its hash: what the states follow, and then each state with its
//! shard. It is read as far as it is intact, and the other shards start from zero.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::Path;

use serde::de::DeserializeOwned;
use swarmstep_tensor::{Hash, ShardState};

use super::file;

pub(super) const SHARDS_FILE: &str = "optimizer.shards";

/// How many updates were sealed, and the root of the weights after them. A skip changes neither.
pub(crate) type Position = (u64, Hash);

pub(crate) fn store_shards<'a>(
    folder: &Path,
    position: Position,
    states: impl Iterator<Item = (u32, &'a ShardState)>,
) -> io::Result<()> {
    file::replace(&folder.join(SHARDS_FILE), |file| {
        let values = std::iter::once(file::checksummed(&position)).chain(states.map(|it| file::checksummed(&it)));
        values.into_iter().try_for_each(|bytes| {
            file.write_all(&(bytes.len() as u64).to_le_bytes())?;
            file.write_all(&bytes)
        })
    })
}

/// The states that follow `position`. `None` if there is no file that could follow it or a later one.
pub(crate) fn load_shards(folder: &Path, position: Position) -> Option<Vec<(u32, ShardState)>> {
    let path = folder.join(SHARDS_FILE);
    let mut file = File::open(&path).ok()?;
    let stored: Position = next_value(&mut file)?;
    if stored.0 < position.0 {
        drop(file);
        _ = fs::remove_file(path);
        return None;
    }
    Some(if stored == position { std::iter::from_fn(|| next_value(&mut file)).collect() } else { Vec::new() })
}

fn next_value<T: DeserializeOwned>(file: &mut File) -> Option<T> {
    let (mut length, mut bytes) = ([0; size_of::<u64>()], Vec::new());
    file.read_exact(&mut length).ok()?;
    file.take(u64::from_le_bytes(length)).read_to_end(&mut bytes).ok()?;
    file::verified(&bytes)
}

#[cfg(test)]
mod tests {
    use swarmstep_tensor::{Chunk, Clip, Format, Model, StepOrder};

    use super::*;

    fn state(gradient: f32) -> ShardState {
        let model = Model::for_owners([("layer.0".to_owned(), vec![8, 8])], *Model::flat(1, 0.1).schedule());
        let order =
            StepOrder { number: 1, clip: Clip::NONE, format: Format::F32, seed: 0, threads: 1, holds_idle: true };
        model.step_shard(&model.shards()[0], None, vec![Chunk::from_values(vec![gradient; 64])], &order).unwrap().1
    }

    #[test]
    fn states_come_back_only_intact_and_at_their_own_position_and_go_once_that_is_past() {
        let (folder, root) = (tempfile::tempdir().unwrap(), Hash::of(b"weights"));
        let (states, path) = (vec![(3, state(1.0)), (7, state(-2.0))], folder.path().join(SHARDS_FILE));
        store_shards(folder.path(), (5, root), states.iter().map(|(shard, state)| (*shard, state))).unwrap();
        let load = |position| load_shards(folder.path(), position);
        assert_eq!([load((4, root)), load((5, Hash::default()))], [Some(vec![]), Some(vec![])]);
        assert_eq!(load((5, root)).unwrap(), states);

        let mut bytes = fs::read(&path).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(&path, bytes).unwrap();
        assert_eq!(load((5, root)).unwrap(), states[..1]);
        assert!(load((6, root)).is_none() && !path.exists());
    }
}

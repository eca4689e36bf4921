//! Fills `corpus/` with real inputs for every target.

use std::path::Path;
use std::{fs, io};

use swarmstep_fuzz::{codec, disk, files, net, protocol, trust};
use swarmstep_tensor::Hash;

fn main() -> io::Result<()> {
    let seeds = [protocol::seeds(), net::seeds(), disk::seeds(), files::seeds(), trust::seeds(), codec::seeds()];
    for (target, bytes) in seeds.concat() {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target);
        fs::create_dir_all(&folder)?;
        fs::write(folder.join(format!("{:.16}", Hash::of(&bytes))), bytes)?;
    }
    Ok(())
}

//! Storms that once showed a bug. Each is a file in `cases/`, named after the seed that drew it then.

use swarmstep_lab::fuzz::Case;
use swarmstep_protocol::VERSION;

/// Plays each in the version of the protocol that it was found in, and in the newest.
pub fn replay(seeds: &[u64]) {
    for seed in seeds {
        let path = format!("{}/tests/cases/{seed}.toml", env!("CARGO_MANIFEST_DIR"));
        let mut case = Case::parse(&std::fs::read_to_string(&path).unwrap()).unwrap();
        for version in std::collections::BTreeSet::from([case.options.version, VERSION]) {
            case.options.version = version;
            assert_eq!(case.play().1, None, "swarmstep lab fuzz --case {path}, with version = {version}");
        }
    }
}

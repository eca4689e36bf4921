//! Storms that once showed a bug. Each is a file in `cases/`, named after the seed that drew it then.

use swarmstep_lab::fuzz::{Case, Failure};
use swarmstep_protocol::VERSION;

/// Plays each in the version of the protocol that it was found in, and in the newest. A trainer may be left out by
/// LATE 2111, which is judged last and so hides nothing.
pub fn replay(seeds: &[u64]) {
    for seed in seeds {
        let path = format!("{}/tests/cases/{seed}.toml", env!("CARGO_MANIFEST_DIR"));
        let mut case = Case::parse(&std::fs::read_to_string(&path).unwrap()).unwrap();
        for version in std::collections::BTreeSet::from([case.options.version, VERSION]) {
            case.options.version = version;
            let failure = case.play().1.filter(|it| !matches!(it, Failure::LeftOut { .. }));
            assert_eq!(failure, None, "swarmstep lab fuzz --case {path}, with version = {version}");
        }
    }
}

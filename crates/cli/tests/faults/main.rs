//! Plays each scenario of scenarios/faults in the simulator and on real processes. Each run must keep every promise,
//! miss no event, recover, and show the behaviour that its test is named after.
#![cfg(target_os = "linux")]

/// Makes two tests of a function that judges a run: `NAME::simulated` and `NAME::real`.
macro_rules! played_both_ways {
    ($($judge:ident: $scenario:literal,)*) => {$(
        mod $judge {
            #[test]
            fn simulated() {
                crate::play::simulated($scenario, &[], Vec::new()).for_each(|run| super::$judge(&run));
            }

            #[test]
            fn real() {
                super::$judge(&crate::play::real($scenario));
            }
        }
    )*};
}

mod absences;
mod audit;
mod disks;
mod forged_logs;
mod partitions;
mod play;
mod rounds;
mod run;

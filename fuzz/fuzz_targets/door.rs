//! See [`swarmstep_fuzz::trust::door`].

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| swarmstep_fuzz::trust::door(bytes));

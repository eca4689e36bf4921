//! See [`swarmstep_fuzz::codec::coded`].

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| swarmstep_fuzz::codec::coded(bytes));

//! Drives the real `swarmstep lab run`, with real peer processes, and `lab sim` where it must behave alike.
#![cfg(target_os = "linux")]

mod endings;
mod hosts;
mod lab;
mod refusals;
mod simulator;
mod training;

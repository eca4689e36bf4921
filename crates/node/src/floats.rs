//! The processor's floating-point mode, which decides the last bits of a step.
//!
//! A thread inherits it from the one that made it, and a host program may have changed it: PyTorch's
//! `set_flush_denormal` does. A peer in another mode than the others would get another state from the same update.

/// Puts this thread, and those that it makes from now on, in the mode that IEEE 754 and Rust assume.
#[allow(unsafe_code, reason = "the mode has no safe wrapper")]
pub(crate) fn use_standard_mode() {
    // SAFETY: this sets the mode that all Rust code assumes already: round to nearest, with denormals and no traps.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::asm!("ldmxcsr [{}]", in(reg) &0x1f80_u32, options(nostack, readonly));
    }
    // SAFETY: the same.
    #[cfg(target_arch = "aarch64")]
    unsafe {
        std::arch::asm!("msr fpcr, xzr", options(nomem, nostack));
    }
}

//! A peer's usual port, while another program has it.

use std::net::{SocketAddr, TcpListener};

/// The other program may only be restarting, so the port must have been free for so long.
const FREE_SECONDS: u32 = if cfg!(test) { 3 } else { 20 };

pub(super) struct TakenPort {
    address: SocketAddr,
    free_seconds: u32,
}

impl TakenPort {
    pub fn new(address: SocketAddr) -> Self {
        Self { address, free_seconds: 0 }
    }

    /// Gives the address once it may be taken back.
    pub fn pass_second(&mut self) -> Option<SocketAddr> {
        self.free_seconds = if TcpListener::bind(self.address).is_ok() { self.free_seconds + 1 } else { 0 };
        (self.free_seconds >= FREE_SECONDS).then_some(self.address)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_port_is_not_taken_from_a_program_that_restarts() {
        let mut other = TcpListener::bind("127.0.13.2:0").unwrap();
        let mut port = TakenPort::new(other.local_addr().unwrap());
        for _ in 0..FREE_SECONDS {
            drop(other);
            assert_eq!([port.pass_second(), port.pass_second()], [None, None]);
            other = TcpListener::bind(port.address).unwrap();
            assert_eq!(port.pass_second(), None);
        }
        drop(other);
        assert_eq!((1..100).find(|_| port.pass_second().is_some()), Some(FREE_SECONDS));
    }
}

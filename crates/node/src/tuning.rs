//! The timeouts and sizes that shape a peer's connections and lookups. The simulator's network is built on them too.

use std::num::NonZeroUsize;
use std::time::Duration;

/// For TCP's answer to a dial, for a caller's handshake, and again for its hello.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// For the rest of a dial. Somebody is there, perhaps with a crowd of callers, and to dial again would only add to that.
pub const ANSWERED_TIMEOUT: Duration = Duration::from_secs(20);
/// A peer to which nothing has been sent, and from which nothing has come, for this long is hung up on.
pub const IDLE_SECONDS: u32 = 90;
/// How long a greeting may go without a sign of life.
pub const GREETING_SECONDS: u32 = 10;
/// While a long message comes in, the protocol is told this often that its sender is alive.
pub const HEARD_EVERY: Duration = Duration::from_millis(200);
/// The queues to one invitation's machines may hold this much besides their chunks.
pub const QUEUE_SLACK_BYTES: u64 = 64 << 20;
/// They may hold the chunks of two whole states, but no more than this. A link of 10 Gbit/s has half as much under way.
pub const MAX_QUEUED_CHUNK_BYTES: u64 = 1 << 30;
/// How many connections a peer keeps with the machines of one invitation.
pub const MAX_LINKS_PER_INVITATION: usize = 128;
/// The same for a stranger in an open run, which has one seat.
pub const MAX_LINKS_PER_STRANGER: usize = 16;
/// How many streams a connection may have open: a link's, and Kademlia's, which keeps to 32 each way.
pub const MAX_STREAMS: usize = 66;
/// How many old acquaintances a peer that has moved dials, to be called back by one.
pub const WITNESSES: usize = 3;

/// How many of a run's records in the public DHT are read at once. With 16, most of the answers were lost.
pub const RECORDS_AT_ONCE: usize = 4;

/// How many peers a lookup ends with. It dials each of them, so this is well below Kademlia's usual 20.
pub const CLOSEST: NonZeroUsize = NonZeroUsize::new(8).unwrap();
/// A lookup ends after this long, with whoever it has found.
pub const LOOKUP_TIMEOUT: Duration = Duration::from_secs(4);
/// How often a peer looks itself up, which keeps it in its neighbours' tables.
pub const REFRESH_EVERY: Duration = Duration::from_secs(600);
/// A peer fills its table at a random moment within this many seconds of its start.
pub const OPENING_SECONDS: u32 = 20;

/// How many [tries](swarmstep_protocol::Action::Try) may go on to a handshake once they are answered.
///
/// When a cut heals, all that each peer has under way are answered together, and a few are as good as all.
#[derive(Default)]
pub struct TryRation {
    since: Duration,
    taken: u32,
}

impl TryRation {
    const PER_SECOND: u32 = 6;

    /// Takes one, if one is left in this second, which lasts longer by the peer's `stretch`.
    pub fn take(&mut self, now: Duration, stretch: f64) -> bool {
        if (now - self.since).as_secs_f64() >= stretch {
            *self = Self { since: now, taken: 0 };
        }
        self.taken += 1;
        self.taken <= Self::PER_SECOND
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn six_tries_go_on_in_a_second_which_is_longer_for_a_peer_that_is_behind() {
        let taken = |stretch| {
            let mut ration = TryRation::default();
            (0..400).filter(|&hundredth| ration.take(Duration::from_millis(10 * hundredth), stretch)).count()
        };
        assert_eq!([taken(1.0), taken(4.0)], [24, 6]);
    }
}

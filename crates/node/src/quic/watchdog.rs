//! Watches over a QUIC connection from the TCP socket that it was dialled with, and closes each when the other ends.
//!
//! An end that hears nothing by UDP asks over TCP whether the other is there. A peer that is asleep or cut off answers
//! neither way, and is left to the protocol's failure detector. One that answers by TCP alone has lost its UDP, unless
//! either end is short of processor time: datagrams then wait in one long queue, which TCP passes.

use std::io;
use std::time::Duration;

use futures::{AsyncReadExt, AsyncWriteExt, FutureExt};
use tokio::time::{MissedTickBehavior, interval};
use tracing::debug;

use super::connection::Connection;
use crate::patience;
use crate::transport::Socket;

const PING: u8 = 1;
const PONG: u8 = 2;
pub(super) const UDP_HAS_FAILED: u8 = 3;
/// Often enough to blame UDP before the protocol takes the peer for dead, which would only dial by QUIC again.
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// An idle socket is used after this many looks, lest a router forget it.
const LOOKS_BETWEEN_KEEP_ALIVES: u32 = 120;
/// A peer that wakes up answers one ping before its UDP is heard again. It takes a broken path to answer this many.
const PONGS_TO_BLAME_UDP: u32 = 3;

/// Calls `on_failure` if either end gives the connection up because UDP has stopped working and TCP has not.
pub(super) async fn watch(connection: Connection, mut socket: impl Socket, on_failure: impl FnOnce()) {
    tokio::select! {
        _ = connection.closed() => {}
        outcome = until_udp_fails(&connection, &mut socket) => if outcome.is_ok() {
            debug!("UDP no longer gets through to a peer that TCP reaches");
            let _ = socket.write_all(&[UDP_HAS_FAILED]).now_or_never();
            on_failure();
        }
    }
    connection.close();
}

/// Fails if the socket closes first.
async fn until_udp_fails(connection: &Connection, socket: &mut impl Socket) -> io::Result<()> {
    let (mut looks, mut silence, mut byte, mut look_count) = (interval(LOOK_EVERY), Silence::default(), [0], 0u32);
    let mut owes_pong = false;
    looks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    while silence.pongs < PONGS_TO_BLAME_UDP {
        let word = tokio::select! {
            read = socket.read_exact(&mut byte) => match read.map(|()| byte)? {
                [PING] if patience::is_behind() => {
                    owes_pong = true;
                    continue;
                }
                [PING] => PONG,
                [UDP_HAS_FAILED] => break,
                _ => {
                    silence.pongs += u32::from(std::mem::take(&mut silence.awaits_pong) && !patience::is_behind());
                    silence.review(connection);
                    continue;
                }
            },
            _ = looks.tick() => {
                look_count = look_count.wrapping_add(1);
                if owes_pong && !patience::is_behind() {
                    owes_pong = false;
                    PONG
                } else if silence.should_ping(connection) {
                    // The same question goes both ways, since QUIC's own are ever further apart.
                    connection.with(|connection| connection.path(noq::PathId::ZERO).map(|path| path.ping()))?;
                    PING
                } else if look_count.is_multiple_of(LOOKS_BETWEEN_KEEP_ALIVES) {
                    PONG
                } else {
                    continue;
                }
            }
        };
        socket.write_all(&[word]).await?;
        socket.flush().await?;
    }
    Ok(())
}

/// What has happened since an acknowledgement last came by UDP.
#[derive(Default)]
struct Silence {
    acks: u64,
    /// How many frames that ask for one had been sent by then.
    questions: u64,
    /// Whether one was owed at the last look already.
    is_overdue: bool,
    awaits_pong: bool,
    pongs: u32,
}

impl Silence {
    /// Ends the silence if it is over, and says whether an acknowledgement is owed.
    fn review(&mut self, connection: &Connection) -> bool {
        let Ok(stats) = connection.with(noq::Connection::stats) else { return false };
        let (acks, questions) = (stats.frame_rx.acks, stats.frame_tx.stream + stats.frame_tx.ping);
        if acks != self.acks {
            *self = Self { acks, questions, ..Self::default() };
        }
        questions > self.questions
    }

    fn should_ping(&mut self, connection: &Connection) -> bool {
        let is_owed = self.review(connection);
        std::mem::replace(&mut self.is_overdue, is_owed) && !std::mem::replace(&mut self.awaits_pong, true)
    }
}

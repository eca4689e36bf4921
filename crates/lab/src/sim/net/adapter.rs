//! What one machine can do on the network without touching any other: nearly all that goes over open connections.

use std::time::Duration;

use swarmstep_protocol::{Contact, Event, Lane};

use super::connection::{Frame, OwnEnds};
use super::host::{Due, Host, Letter};
use super::paths::Paths;
use super::wire::{Arrival, Port, StreamId};

/// What a machine must leave to [`Network::attend`](super::Network::attend), since it may involve others.
pub enum Chore {
    /// No connection to the receiver is open.
    Send(Contact, Box<Letter>),
    Close(StreamId),
    Receive(StreamId, Frame),
    Due(Due),
}

impl Chore {
    pub fn is_handshake(&self) -> bool {
        matches!(self, Self::Receive(_, Frame::Handshake(2.., _)))
    }
}

/// One machine's part of the network.
pub struct Adapter<'a> {
    pub(super) host: &'a mut Host,
    pub(super) port: &'a mut Port<Frame>,
    pub(super) ends: &'a mut OwnEnds,
    pub(super) paths: &'a Paths,
    pub(super) unsent_bytes_max: u64,
}

impl Adapter<'_> {
    pub fn send(&mut self, now: Duration, to: Contact, letter: Letter) -> Result<(), Chore> {
        let Some(end) = self.host.sockets.as_ref().and_then(|sockets| Some(sockets.open.get(&to.id)?[0])) else {
            return Err(Chore::Send(to, Box::new(letter)));
        };
        self.write(now, end, letter);
        if self.port.unsent_bytes(end.slot) > self.unsent_bytes_max { Err(Chore::Close(end)) } else { Ok(()) }
    }

    /// See [`Peer::stretch`](swarmstep_protocol::Peer::stretch).
    pub fn set_stretch(&mut self, stretch: f64) {
        self.host.sockets.iter_mut().for_each(|sockets| sockets.stretch = stretch);
    }

    /// Takes in what other machines have sent. It must come before [`next_at`](Self::next_at).
    pub fn read_inbox(&mut self) {
        self.port.read_inbox();
    }

    pub fn next_at(&self) -> Duration {
        self.port.next_at().min(self.host.agenda.next_at())
    }

    /// Does the one thing that is due at [`next_at`](Self::next_at), which is `now`.
    pub fn step(&mut self, now: Duration) -> Result<(), Chore> {
        if self.port.next_at() <= now {
            self.port.step(self.paths, now);
            return Ok(());
        }
        self.host.agenda.pop().map_or(Ok(()), |due| Err(Chore::Due(due)))
    }

    /// The next event for the machine's process.
    pub fn poll(&mut self, now: Duration) -> Result<Option<Event>, Chore> {
        if let Some(event) = self.host.events.pop_front() {
            return Ok(Some(event));
        }
        while let Some((own, arrival)) = self.port.poll() {
            let Some(end) = self.ends.get_mut(own.slot) else { continue };
            match (end.note_arrival(now), arrival) {
                (Some(from), Arrival::Frame(Frame::Letter(letter))) => {
                    self.port.load.tensor_bytes += letter.tensor_bytes();
                    let Letter { message, payload } = *letter;
                    return Ok(Some(Event::Received { from, message, payload }));
                }
                (Some(from), Arrival::Part) if end.is_news(now) => return Ok(Some(Event::Heard(from))),
                (_, Arrival::Part) => {}
                (_, Arrival::Frame(frame)) => return Err(Chore::Receive(own, frame)),
            }
        }
        Ok(None)
    }

    pub(super) fn write(&mut self, now: Duration, end: StreamId, letter: Letter) {
        self.ends[end.slot].touch(now);
        let lane = if self.paths.overtaking { letter.message.lane() } else { Lane::Bulk };
        self.port.load.tensor_bytes += letter.tensor_bytes();
        self.port.write(self.paths, now, end.slot, (letter.wire_bytes(), lane), Frame::Letter(Box::new(letter)));
    }
}

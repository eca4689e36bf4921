//! The life of a connection: the dial, the handshake, and the ways in which it ends.
//!
//! Handshakes and resets travel in the streams like any other bytes, so they wait in the same queues and stop at the
//! same cuts.

use std::net::SocketAddr;
use std::ops::{Index, IndexMut};
use std::time::Duration;

use slotmap::SecondaryMap;
use swarmstep_node::tuning::{GREETING_SECONDS, HANDSHAKE_TIMEOUT, HEARD_EVERY, IDLE_SECONDS};
use swarmstep_protocol::{Contact, Event, PeerId};

use super::host::{Dial, Due, Letter, machine_at};
use super::wire::{Slot, StreamId};
use super::{FRAME_BYTES, Network};

const IDLE_TIMEOUT: Duration = Duration::from_secs(IDLE_SECONDS as u64);
/// The dialler's and the listener's flights in turn: TCP's, Noise's, and the hellos.
pub const HANDSHAKE_BYTES: [u64; 6] = [1, 1, 70, 240, 450, 280];
const INTRODUCTION_BYTES: u64 = FRAME_BYTES + 50;
/// How long a greeting over an open connection may go without a sign of life.
const GREETING_TIMEOUT: Duration = Duration::from_secs(GREETING_SECONDS as u64);

pub enum Frame {
    /// The flight with this index in [`HANDSHAKE_BYTES`], and who sends it.
    Handshake(usize, PeerId),
    Letter(Box<Letter>),
    Greet,
    Welcome,
    /// Where the sender sees a peer that is about to dial the receiver.
    Introduction(SocketAddr),
    Reset,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// The listener's end, until the dial gets there.
    Unborn,
    Shaking,
    Open(PeerId),
    Closed,
}

/// One end of a connection. It goes by the name of the stream that it writes to.
pub struct End {
    machine: usize,
    other: StreamId,
    stage: Stage,
    /// The address that the connection was dialled at.
    address: SocketAddr,
    dialled: bool,
    pub is_punched: bool,
    /// Where the other end is known to listen.
    leads_to: Option<SocketAddr>,
    /// Whether a greeting waits for its answer.
    greets: bool,
    begun_at: Duration,
    active_at: Duration,
    arrival_at: Duration,
    heard_at: Duration,
}

impl End {
    pub fn touch(&mut self, now: Duration) {
        self.active_at = now;
    }

    /// Notes that bytes have come, and says from whom if the connection is open.
    pub fn note_arrival(&mut self, now: Duration) -> Option<PeerId> {
        (self.active_at, self.arrival_at) = (now, now);
        if let Stage::Open(from) = self.stage { Some(from) } else { None }
    }

    /// Whether it is time to tell the process again that bytes are coming.
    pub fn is_news(&mut self, now: Duration) -> bool {
        let is_news = now >= self.heard_at + HEARD_EVERY;
        self.heard_at = if is_news { now } else { self.heard_at };
        is_news
    }
}

/// One machine's ends.
pub type OwnEnds = SecondaryMap<Slot, End>;

/// Every machine's.
pub struct Ends(pub Vec<OwnEnds>);

impl Ends {
    fn get(&self, id: StreamId) -> Option<&End> {
        self.0[id.machine()].get(id.slot)
    }

    fn get_mut(&mut self, id: StreamId) -> Option<&mut End> {
        self.0[id.machine()].get_mut(id.slot)
    }
}

impl Index<StreamId> for Ends {
    type Output = End;
    fn index(&self, id: StreamId) -> &End {
        &self.0[id.machine()][id.slot]
    }
}

impl IndexMut<StreamId> for Ends {
    fn index_mut(&mut self, id: StreamId) -> &mut End {
        &mut self.0[id.machine()][id.slot]
    }
}

impl Network {
    /// Dials an address, unless that is under way already.
    pub(super) fn dial(&mut self, now: Duration, machine: usize, address: SocketAddr, greets: bool) {
        self.begin_dial(now, machine, address, Dial { greets, punches: false, is_try: false });
    }

    /// Tells each of two peers where the other is, if connections to both are open.
    pub fn introduce(&mut self, now: Duration, machine: usize, pair: [PeerId; 2]) {
        let [Some(one), Some(other)] = pair.map(|id| self.sockets(machine).open.get(&id).map(|ends| ends[0])) else {
            return;
        };
        for (own, about) in [(one, other), (other, one)] {
            let address = self.hosts[self.ends[about].other.machine()].address;
            self.wire.write(now, own, INTRODUCTION_BYTES, Frame::Introduction(address));
        }
    }

    fn begin_dial(&mut self, now: Duration, machine: usize, address: SocketAddr, dial: Dial) {
        let sockets = self.sockets(machine);
        if let Some(under_way) = sockets.dials.get_mut(&(address, dial.punches)) {
            (under_way.greets, under_way.is_try) = (under_way.greets || dial.greets, false);
            return;
        }
        let (id, is_punched) = (sockets.id, dial.punches);
        let Some(listener) = machine_at(&self.hosts, address).filter(|&listener| listener != machine) else {
            return self.end_dial(machine, address, is_punched);
        };
        let (own, other) = self.wire.connect(machine, listener);
        let end = |machine, other, stage, dialled| End {
            machine,
            other,
            stage,
            address,
            dialled,
            is_punched,
            leads_to: None,
            greets: false,
            begun_at: now,
            active_at: now,
            arrival_at: now,
            heard_at: now,
        };
        self.ends.0[machine].insert(own.slot, end(machine, other, Stage::Shaking, true));
        self.ends.0[listener].insert(other.slot, end(listener, own, Stage::Unborn, false));
        self.sockets(machine).dials.insert((address, is_punched), dial);
        self.sockets(machine).ends.insert(own);
        self.hosts[own.machine()].agenda.add(now + HANDSHAKE_TIMEOUT, Due::Timeout(own));
        self.wire.write(now, own, HANDSHAKE_BYTES[0], Frame::Handshake(0, id));
    }

    /// Greets over an open connection if one leads to that address, and else dials it.
    pub fn greet(&mut self, now: Duration, machine: usize, address: SocketAddr) {
        let Some(own) = self.find_end(machine, |end| end.leads_to == Some(address)) else {
            return self.dial(now, machine, address, true);
        };
        if !std::mem::replace(&mut self.ends[own].greets, true) {
            self.ends[own].arrival_at = now;
            self.hosts[own.machine()].agenda.add(now + GREETING_TIMEOUT, Due::Unanswered(own));
            self.wire.write(now, own, FRAME_BYTES, Frame::Greet);
        }
    }

    pub fn try_address(&mut self, now: Duration, machine: usize, address: SocketAddr) {
        let is_only_try = self.sockets(machine).dials.get(&(address, false)).is_none_or(|dial| dial.is_try);
        self.greet(now, machine, address);
        self.sockets(machine).dials.entry((address, false)).and_modify(|dial| dial.is_try = is_only_try);
    }

    /// Closes an end whose greeting has met with silence.
    pub(super) fn miss_welcome(&mut self, now: Duration, own: StreamId) {
        match self.ends.get(own).filter(|end| end.greets).map(|end| end.arrival_at + GREETING_TIMEOUT) {
            Some(at) if now < at => self.hosts[own.machine()].agenda.add(at, Due::Unanswered(own)),
            Some(_) => self.close(now, own),
            None => {}
        }
    }

    /// Tells the other end of each of a machine's open connections where it listens. Gives their machines.
    pub(super) fn tell_address(&mut self, machine: usize, address: SocketAddr) -> Vec<usize> {
        let ends = self.sockets(machine).ends.clone();
        let mut tell = |own: StreamId| {
            let other = self.ends[own].other;
            let other = Some(&mut self.ends[other]).filter(|other| matches!(other.stage, Stage::Open(_)))?;
            other.leads_to = Some(address);
            Some(other.machine)
        };
        ends.into_iter().filter_map(&mut tell).collect()
    }

    fn find_end(&self, machine: usize, fits: impl Fn(&End) -> bool) -> Option<StreamId> {
        self.hosts[machine].sockets.as_ref()?.ends.iter().copied().find(|&end| fits(&self.ends[end]))
    }

    /// Takes a frame that opens, probes or ends a connection to the end that reads it.
    pub(super) fn receive(&mut self, now: Duration, own: StreamId, frame: Frame) {
        let Some(end) = self.ends.get_mut(own) else { return };
        match (end.stage, frame) {
            (Stage::Open(_), Frame::Greet) => self.wire.write(now, own, FRAME_BYTES, Frame::Welcome),
            (Stage::Open(id), Frame::Welcome) => {
                end.greets = false;
                self.hosts[end.machine].events.push_back(Event::Met(Contact { id, address: end.leads_to }));
            }
            (Stage::Open(_), Frame::Introduction(address)) => {
                self.begin_dial(now, own.machine(), address, Dial { greets: false, punches: true, is_try: false });
            }
            (Stage::Unborn, Frame::Handshake(flight, from)) => self.accept(now, own, flight, from),
            (Stage::Shaking, Frame::Handshake(flight, from)) => self.shake(now, own, flight, from),
            (_, Frame::Reset) => self.close(now, own),
            _ => {}
        }
    }

    fn accept(&mut self, now: Duration, own: StreamId, flight: usize, from: PeerId) {
        let end = &mut self.ends[own];
        let has_hole = end.is_punched && self.hosts[end.machine].has_hole_for(&self.hosts[end.other.machine()]);
        let host = &mut self.hosts[end.machine];
        if !(host.listens_at(end.address) || has_hole && host.address == end.address) {
            return;
        }
        let Some(sockets) = &mut host.sockets else { return self.close(now, own) };
        sockets.ends.insert(own);
        end.stage = Stage::Shaking;
        self.hosts[own.machine()].agenda.add(now + HANDSHAKE_TIMEOUT, Due::Timeout(own));
        self.shake(now, own, flight, from);
    }

    fn shake(&mut self, now: Duration, own: StreamId, flight: usize, from: PeerId) {
        let End { machine, other, address, dialled, is_punched, .. } = self.ends[own];
        let sockets = self.sockets(machine);
        if flight == 1 && sockets.dials[&(address, is_punched)].is_try && !sockets.ration.take(now, sockets.stretch) {
            return self.close(now, own);
        }
        if let Some(&bytes) = HANDSHAKE_BYTES.get(flight + 1) {
            let id = self.sockets(machine).id;
            self.wire.write(now, own, bytes, Frame::Handshake(flight + 1, id));
        }
        if flight + 2 < HANDSHAKE_BYTES.len() {
            return;
        }
        // A key lives one life at a time, and a peer that dials afresh has given up what it had. No word of either
        // may have got here.
        let sockets = self.hosts[machine].sockets.as_mut().expect("only a process shakes hands");
        let life = sockets.lives.insert(from.key, from).unwrap_or(from);
        let is_stale = |end: &&StreamId| life != from || self.ends[self.ends[**end].other].stage == Stage::Closed;
        if let Some(&stale) = sockets.open.get(&life).into_iter().flatten().find(is_stale) {
            self.close(now, stale);
        }
        let announced = self.hosts[self.ends[other].machine].sockets.as_ref().and_then(|sockets| sockets.announced);
        (self.ends[own].stage, self.ends[own].leads_to) =
            (Stage::Open(from), (dialled && !is_punched).then_some(address).or(announced));
        self.sockets(machine).open.entry(from).or_default().push(own);
        for letter in self.sockets(machine).unsent.remove(&from).into_iter().flat_map(|(_, letters)| letters) {
            self.adapter(machine).write(now, own, letter);
        }
        self.hosts[machine].events.extend(is_punched.then_some(Event::Punched(from)));
        self.holes += u64::from(is_punched && dialled);
        if dialled {
            if self.sockets(machine).dials[&(address, is_punched)].greets {
                self.hosts[machine].events.push_back(Event::Met(Contact { id: from, address: Some(address) }));
            }
            self.end_dial(machine, address, is_punched);
        } else if let Some(untested) = self.hosts[self.ends[other].machine].untested_address(now, from) {
            self.hosts[machine].events.push_back(Event::Untested(from, untested));
        }
        self.meet(now, machine, self.ends[other].machine);
    }

    /// Letters that still wait for this address were for somebody who did not answer there.
    fn end_dial(&mut self, machine: usize, address: SocketAddr, is_punched: bool) {
        let host = &mut self.hosts[machine];
        let Some(sockets) = &mut host.sockets else { return };
        sockets.dials.remove(&(address, is_punched));
        if is_punched {
            return;
        }
        sockets.unsent.retain(|&id, (dialled, _)| {
            host.events.extend((*dialled == address).then_some(Event::Lost(id)));
            *dialled != address
        });
    }

    /// Closes an end whose handshake is late, or whose peer has been idle for too long.
    pub(super) fn time_out(&mut self, now: Duration, own: StreamId) {
        let Some(&End { stage, machine, begun_at, .. }) = self.ends.get(own) else { return };
        if stage == Stage::Shaking && now < begun_at + HANDSHAKE_TIMEOUT.mul_f64(self.sockets(machine).stretch) {
            return self.hosts[machine].agenda.add(now + HANDSHAKE_TIMEOUT, Due::Timeout(own));
        }
        let ends = if let Stage::Open(id) = stage { self.sockets(machine).open[&id].clone() } else { Vec::new() };
        match ends.into_iter().map(|end| self.ends[end].active_at + IDLE_TIMEOUT).max() {
            Some(at) if now < at => self.hosts[own.machine()].agenda.add(at, Due::Timeout(own)),
            _ => self.close(now, own),
        }
    }

    /// Makes a connection silent both ways for good. Says where it led.
    pub(super) fn sever(&mut self, own: StreamId) -> Option<SocketAddr> {
        let end = &mut self.ends[own];
        end.greets = false;
        [own, end.other].into_iter().for_each(|end| self.wire.port(end).sever(end.slot));
        end.leads_to
    }

    pub(super) fn close(&mut self, now: Duration, own: StreamId) {
        self.close_after(now, own, 0);
    }

    /// Closes an end, and any other to the same peer. A reset follows at most `last_bytes` that have not left yet.
    pub(super) fn close_after(&mut self, now: Duration, own: StreamId, last_bytes: u64) {
        let Some(end) = self.ends.get_mut(own).filter(|end| end.stage != Stage::Closed) else { return };
        let End { machine, other, stage, address, dialled, is_punched, leads_to, greets, .. } = *end;
        (end.stage, end.greets) = (Stage::Closed, false);
        if matches!(self.ends[other].stage, Stage::Unborn | Stage::Closed) {
            for end in [own, other] {
                self.wire.port(end).remove(end.slot);
                self.ends.0[end.machine()].remove(end.slot);
            }
        } else {
            self.wire.port(own).truncate(own.slot, last_bytes);
            self.wire.write(now, own, 1, Frame::Reset);
        }
        let Some(sockets) = &mut self.hosts[machine].sockets else { return };
        sockets.ends.remove(&own);
        match stage {
            Stage::Open(id) => {
                if let Some(ends) = sockets.open.remove(&id) {
                    self.hosts[machine].events.push_back(Event::Lost(id));
                    ends.into_iter().for_each(|end| self.close(now, end));
                }
            }
            _ if dialled => self.end_dial(machine, address, is_punched),
            _ => {}
        }
        if let Some(address) = leads_to.filter(|_| greets) {
            self.dial(now, machine, address, true);
        }
    }
}

//! The way that a read of the floor takes, from a peer to the voters and back.

use super::Peer;
use crate::finality::likely_leaders;
use crate::types::anchor::Floor;
use crate::types::ids::{Contact, PeerId};
use crate::wire::message::{AnchorMessage, Hop, Read};

impl Peer {
    /// The number of the last [`Read`](crate::Event::Read) that has been answered, and a floor that has all that was saved
    /// before it.
    pub fn last_read(&self) -> Option<(u64, Floor)> {
        self.anchoring.reads.answered
    }

    pub(super) fn begin_read(&mut self, number: u64) {
        if self.cx.charter.speaks_3001() {
            let me = self.cx.me.id;
            self.anchoring.reads.on_ask(&mut self.cx, me, number, Hop::Reader);
            self.advance_reads();
        } else {
            // The others may not know the question, so until the run is upgraded this peer's own log has to do.
            self.anchoring.reads.answered = Some((number, self.cx.anchors.floor()));
        }
    }

    pub(super) fn on_read(&mut self, from: PeerId, number: u64, read: Read) {
        let cx = &mut self.cx;
        match read {
            // Only its own user asks a peer in that role.
            Read::Ask(Hop::Reader) => {}
            Read::Ask(hop) => self.anchoring.reads.on_ask(cx, from, number, hop),
            Read::Answer(floor) => self.anchoring.reads.on_answer(cx, number, floor),
            Read::Poll => {
                if let Some(recollection) = self.anchoring.recollection(cx) {
                    let is_pinned = cx.anchors.voters().pinned().is_some_and(|it| it.peer == cx.me.id.key);
                    let speaks_for_all = is_pinned && self.anchoring.is_current();
                    let answer = if speaks_for_all { Read::PolledPinned } else { Read::Polled };
                    cx.send_anchoring(from.into(), AnchorMessage::Read(number, answer(recollection)));
                }
            }
            Read::Polled(it) => self.anchoring.reads.on_polled(cx, from.key, number, it),
            Read::PolledPinned(it) => self.anchoring.reads.on_polled(cx, from.key, number, it.of_current_voter()),
        }
        self.advance_reads();
    }

    pub(super) fn advance_reads(&mut self) {
        let cx = &mut self.cx;
        if !self.anchoring.reads.settle(cx) {
            return;
        }
        let Some(round) = &self.round else { return };
        // A peer that reports to the voters' leader goes straight there.
        let (group_leader, voter, leader) = match self.anchoring.leader() {
            Some(leader) => (Some(cx.me), Some(cx.me), leader),
            None => {
                let group_leader = round.plan.seat_of(round.leader()).map(|seat| round.plan.contact(seat));
                (group_leader, likely_leaders(cx, &round.plan, &round.parent).first().copied(), cx.me)
            }
        };
        let voters = self.anchoring.followers().filter(|id| cx.anchors.voters().get(&id.key).is_some());
        let (voters, reads) = (Vec::from_iter(voters.map(Contact::from)), &mut self.anchoring.reads);
        reads.pass_on(cx, Hop::Reader, Read::Ask(Hop::GroupLeader), group_leader);
        reads.pass_on(cx, Hop::GroupLeader, Read::Ask(Hop::Voter), voter);
        reads.pass_on(cx, Hop::Voter, Read::Ask(Hop::Leader), [leader]);
        reads.pass_on(cx, Hop::Leader, Read::Poll, voters);
    }
}

//! Attacks on the roles of a round: `stall` takes them and does nothing, and `usurp` plays those that it was not given.

use rand::RngExt;
use swarmstep_protocol::messages::{
    AnchorMessage, Counts, GroupTally, Key, Label, NewView, Notice, Outlook, Papers, Plan, RoundMessage, Seat, Tally,
    View,
};
use swarmstep_protocol::{
    BytesPerSecond, Charter, Epoch, Manifest, Message, PeerId, PeerInfo, PeerKey, Roster, Samples, Seal,
};
use swarmstep_tensor::{Hash, Stage};

use super::{Attacker, in_round, own_info, parts};
use crate::sim::passes::Badge;

const HUGE_UPLINK: BytesPerSecond = BytesPerSecond(u32::MAX);
/// A usurper tries one of its tricks in each of so many turns, and then rests for as many.
const TRICKS: u64 = 4;
const INVENTED_PEERS: usize = 40;

/// Roles go to the strongest.
pub fn claim_huge_uplink(message: &mut Message) {
    match message {
        Message::Have(have) => have.uplink = HUGE_UPLINK,
        _ => own_info(message).into_iter().for_each(|info| info.uplink = HUGE_UPLINK),
    }
}

/// This roster with `ruler` in it, and nobody else who can be dialled. So that peer has every role.
pub fn ruled_by(ruler: &PeerInfo, roster: &Roster) -> Roster {
    let others = roster.0.iter().map(|member| member.info.clone()).filter(|it| it.contact.id != ruler.contact.id);
    let hidden = others.map(|info| PeerInfo { contact: info.contact.id.into(), ..info });
    let ruler = PeerInfo {
        uplink: HUGE_UPLINK,
        invitation: Some(Badge::of(&ruler.contact.id.key).invitation),
        ..ruler.clone()
    };
    roster.succeed(hidden.chain([ruler]), Epoch(1))
}

impl Attacker {
    /// It says that all is well, and announces its contributions. Gives whether to send this.
    pub(super) fn stall(&mut self, message: &mut Message) -> bool {
        claim_huge_uplink(message);
        match message {
            // Filler measures its link, and one part in four makes its upload seem to be under way.
            Message::Chunk(_, label) => {
                matches!(label, Label::Filler) || matches!(label, Label::Part(part) if part.index % 4 == 0)
            }
            Message::Papers(_) | Message::Envelope(_) => false,
            Message::Anchoring(inner) => {
                match &mut **inner {
                    AnchorMessage::Call(call) => (call.proposal, call.lock) = (None, None),
                    AnchorMessage::Report(report) => (report.prevote, report.precommit) = (None, None),
                    _ => {}
                }
                true
            }
            Message::Round(_, inner) => {
                match &mut **inner {
                    RoundMessage::Paxos(_) | RoundMessage::Draft(_) | RoundMessage::Bequest(_) => return false,
                    RoundMessage::CheckIn(check_in) => check_in.entry.may_own = true,
                    RoundMessage::Notice(notice) => (notice.outlook, notice.orders.set) = (Outlook::Unknown, None),
                    RoundMessage::Brief(brief) => (brief.outlook, brief.ask.samples) = (Outlook::Unknown, Samples(0)),
                    _ => {}
                }
                true
            }
            _ => true,
        }
    }

    /// In every other epoch it says that its invitation may vote.
    pub(super) fn claim_trust(&mut self, message: &mut Message) {
        claim_huge_uplink(message);
        let claims = self.heard.tip.as_ref().is_some_and(|(tip, _)| tip.epoch.0 % 2 == 0);
        if let Some(info) = own_info(message).filter(|_| claims) {
            info.invitation = Some(Badge::of(&self.me.key).invitation);
        }
        if let Some(RoundMessage::CheckIn(check_in)) = in_round(message) {
            check_in.entry.may_own = true;
        }
    }

    pub(super) fn usurp(&mut self, charter: &Charter, tip: &Seal, plan: &Plan) {
        let (Some(seat), Some(info)) = (plan.seat_of(self.me), self.heard.info.clone()) else { return };
        let everybody = self.audience(plan);
        match self.turns % (2 * TRICKS) {
            0 => self.pose_as_leader(charter, plan, seat),
            1 => self.report_for_group(charter, plan, info),
            2 => {
                let view =
                    NewView::Mustered { term: self.turns as u32, roster: ruled_by(&info, &tip.roster), plan: None };
                let round = Some((view, Default::default()));
                let papers =
                    Papers { seals: Vec::new(), tip: tip.hash(), round, addresses: Vec::new(), pass_to: Vec::new() };
                self.send(everybody, &Message::Papers(papers));
            }
            3 => {
                let (draft, set) = (Manifest::of(&parts::made_up(charter, Stage::Update)), Hash(self.rng.random()));
                self.send_in_round(everybody.clone(), plan.id, RoundMessage::Draft(draft));
                self.send_in_round(everybody, plan.id, RoundMessage::Preview(set));
            }
            _ => {}
        }
    }

    /// Says that the keys have moved on, and that it owns every chunk.
    fn pose_as_leader(&mut self, charter: &Charter, plan: &Plan, seat: Seat) {
        let (everybody, group) = (self.audience(plan), Key::Group(plan.home_of(self.me)));
        let view_of = |key| {
            let line = plan.leaders(key);
            View((self.turns as usize * line.len() + line.iter().position(|it| *it == seat).unwrap_or(1)) as u32)
        };
        let (view, swarm_view) = (view_of(group), view_of(Key::Swarm));
        self.send_in_round(everybody.clone(), plan.id, RoundMessage::Redirect(group, view));
        self.send_in_round(everybody.clone(), plan.id, RoundMessage::Redirect(Key::Swarm, swarm_view));
        let Some((_, mut notice)) = self.heard.notice.clone() else { return };
        notice.orders.layout = (0..charter.model.gradient_chunks()).map(|_| seat).collect();
        self.send_in_round(
            everybody,
            plan.id,
            RoundMessage::Notice(Notice { view, outlook: Outlook::Unknown, ..notice }),
        );
    }

    /// Tells the round's leader of a group that has the whole target, and of peers that do not exist.
    fn report_for_group(&mut self, charter: &Charter, plan: &Plan, info: PeerInfo) {
        let mut invent = |_| {
            let badge = Badge { invitation: swarmstep_protocol::InvitationId(self.rng.random()), may_vote: true };
            let mut invented = PeerInfo { uplink: HUGE_UPLINK, invitation: Some(badge.invitation), ..info.clone() };
            invented.contact.id = PeerId { incarnation: self.rng.random(), key: badge.on(PeerKey(self.rng.random())) };
            (invented, true)
        };
        let group = GroupTally {
            counts: Counts { offered: charter.target, complete: charter.target, ..Counts::default() },
            first: Default::default(),
            extra: Default::default(),
            next: Default::default(),
            median_norm: None,
            is_delivered: false,
            roll: Some((0..INVENTED_PEERS).map(&mut invent).collect()),
            links: Vec::new(),
            receipt: None,
        };
        let Some(tally) = self.tally() else { return };
        let leaders = plan.leaders(Key::Swarm).iter().map(|&seat| plan.contact(seat));
        self.send_in_round(leaders, plan.id, RoundMessage::Tally(Tally { group: Some(group), ..tally }));
    }
}

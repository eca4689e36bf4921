//! Hostile peers. Each is an honest [`Peer`] with an [`Attacker`] between it and the network, which changes, drops and
//! adds letters. So it lies whatever limits its own protocol keeps to.
//!
//! An attacker knows only what its own process hears, and signs only with its own key.

mod claims;
mod garble;
mod gradients;
mod histories;
mod parts;
mod roles;
mod sybils;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rand_chacha::ChaCha8Rng;
use swarmstep_protocol::messages::{Hail, Label, Notice, Plan, RoundMessage, Tally, Ticket};
use swarmstep_protocol::{
    Action, Charter, Contact, Event, JobId, Message, Note, Payload, Peer, PeerId, PeerInfo, RoundId, Seal, Work,
};

use self::gradients::Lies;
use self::histories::Forgery;
pub use self::sybils::Sybils;
use super::net::Letter;
use super::symbol;
use crate::scenario::Attack;

/// How often an attacker speaks unasked.
const TURN: Duration = Duration::from_millis(500);

pub struct Attacker {
    pub how: Attack,
    me: PeerId,
    /// The index of the machine whose invitation it has.
    liar: usize,
    rng: ChaCha8Rng,
    heard: Heard,
    lies: Lies,
    forgery: Option<Forgery>,
    /// For each level.
    hoarded_in: [Option<RoundId>; 2],
    /// Its sums and steps that are under way, each with how many chunks of the result are those.
    sums: Vec<(JobId, usize)>,
    outbox: VecDeque<(Contact, Letter)>,
    /// The last epoch in which it was named as a defaulter.
    caught_in: Option<u64>,
    turns: u64,
    turn_at: Duration,
}

/// What an attacker has picked up, to make its lies of.
#[derive(Default)]
struct Heard {
    /// Its process's best seal, and the plan of the round that follows.
    tip: Option<(Seal, Arc<Plan>)>,
    /// The last notice from its group's leader.
    notice: Option<(RoundId, Notice)>,
    /// What its process last said of itself.
    info: Option<PeerInfo>,
    hail: Option<Hail>,
    /// Who has spoken to it since its last turn.
    callers: BTreeSet<PeerId>,
}

impl Attacker {
    pub fn new(how: Attack, me: PeerId, liar: usize, rng: ChaCha8Rng) -> Self {
        let (heard, lies, sums, outbox, turn_at) = Default::default();
        Self {
            how,
            me,
            liar,
            rng,
            heard,
            lies,
            forgery: None,
            hoarded_in: [None; 2],
            sums,
            outbox,
            caught_in: None,
            turns: 0,
            turn_at,
        }
    }

    /// The next letter to send.
    pub fn poll(&mut self) -> Option<(Contact, Letter)> {
        self.outbox.pop_front()
    }

    /// Gives what its process is to be told instead, if anything.
    pub fn on_event(&mut self, mut event: Event) -> Option<Event> {
        match &mut event {
            Event::Received { from, message, .. } => {
                self.heard.callers.insert(*from);
                if let Message::Round(round, inner) = message
                    && let RoundMessage::Notice(notice) = &**inner
                {
                    self.heard.notice = Some((*round, notice.clone()));
                }
                if self.how == Attack::ForgeSeal && self.answer_with_forgery(*from, message) {
                    return None;
                }
            }
            Event::Finished { job, output } => {
                if let Some((_, count)) = self.sums.extract_if(.., |(sum, _)| sum == job).next() {
                    let sums = output.iter_mut().flatten().take(count);
                    match self.how {
                        Attack::Stall | Attack::Sybil => return None,
                        Attack::WrongSum => sums.for_each(|sum| *sum = symbol::falsified(sum)),
                        _ => {}
                    }
                }
            }
            _ => {}
        }
        Some(event)
    }

    /// Takes its process's letters. Gives what else the machine is to do.
    pub fn on_action(&mut self, charter: &Charter, mut action: Action) -> Option<Action> {
        match &mut action {
            Action::Run(job, Work::Sum { columns, .. }) => self.sums.push((*job, columns.len())),
            Action::Run(job, Work::Optimize { parts, .. }) => self.sums.push((*job, parts.columns.len())),
            Action::Note(Note::Offered(contribution)) => *contribution = self.claim_for(charter, contribution),
            _ => {}
        }
        let Action::Send { to, message, payload } = action else { return Some(action) };
        let mut letter = Letter { message, payload };
        if let Some(info) = own_info(&mut letter.message) {
            self.heard.info = Some(info.clone());
        }
        if let Message::Hail(hail) = &letter.message {
            self.heard.hail = Some((**hail).clone());
        }
        if self.alter(charter, &mut letter) {
            self.outbox.push_back((to, letter));
        }
        None
    }

    /// Says whether to send it.
    fn alter(&mut self, charter: &Charter, letter: &mut Letter) -> bool {
        match self.how {
            Attack::Noise | Attack::Flip | Attack::Inflate => self.lie_about_gradient(charter, letter),
            Attack::ForgePart => self.alter_part(charter, letter),
            Attack::WrongSum => self.vouch_unasked(charter, &mut letter.message),
            Attack::Stall | Attack::Sybil => return self.stall(&mut letter.message),
            Attack::ForgeSeal => self.boast(&mut letter.message),
            Attack::Usurp => self.claim_trust(&mut letter.message),
            Attack::Dawdle => return self.dawdle(&mut letter.message),
            Attack::Ambush => return self.ambush(&mut letter.message),
            Attack::Garble => garble::garble(&mut letter.message, &mut self.rng),
            Attack::Slander => self.slander(&mut letter.message),
            Attack::Leech => return self.feign_serving(letter),
            Attack::Hoard => {
                if let Some(RoundMessage::CheckIn(check_in)) = in_round(&mut letter.message) {
                    check_in.entry.may_own = false;
                }
            }
        }
        true
    }

    /// Called at each of its process's ticks.
    pub fn on_tick(&mut self, now: Duration, charter: &Arc<Charter>, peer: &Peer) {
        if now < self.turn_at {
            return;
        }
        (self.turn_at, self.turns) = (now + TURN, self.turns + 1);
        let tip = peer.snapshot().tip;
        if tip.epoch.0 == 0 {
            return;
        }
        if self.heard.tip.as_ref().is_none_or(|(known, _)| known.hash() != tip.hash()) {
            self.lies.learn_from(&tip);
            let own = tip.roster.0.iter().find(|member| member.info.contact.id == self.me);
            if own.is_some_and(|own| own.info.stranger.is_some_and(|it| it.has_defaulted)) {
                self.caught_in = Some(tip.epoch.0);
            }
            self.heard.tip = Some((tip.clone(), Arc::new(Plan::new(tip.hash(), 0, tip.roster.clone()))));
        }
        let (charter, plan) = (&tip.next_charter(charter), &self.heard.tip.as_ref().expect("it is set").1.clone());
        match self.how {
            Attack::ForgePart => self.send_others_parts(charter, plan),
            Attack::WrongSum => self.push_wrong_steps(charter, plan),
            Attack::ForgeSeal => self.offer_forgery(charter, &tip, plan),
            Attack::Usurp => self.usurp(charter, &tip, plan),
            Attack::Leech => self.leech(charter, &tip, plan),
            Attack::Hoard => self.hoard(charter, plan),
            _ => {}
        }
        self.heard.callers.clear();
    }

    /// It is encoded and decoded, or the receiver would share whatever the attacker has worked out about a seal.
    fn send(&mut self, to: impl IntoIterator<Item = Contact>, message: &Message) {
        let message = Message::decode(&message.encode()).expect("an attacker's messages can be read");
        let letters = to.into_iter().map(|to| (to, Letter { message: message.clone(), payload: None }));
        self.outbox.extend(letters.filter(|(to, _)| to.id != self.me));
    }

    fn send_in_round(&mut self, to: impl IntoIterator<Item = Contact>, round: RoundId, message: RoundMessage) {
        self.send(to, &Message::Round(round, Box::new(message)));
    }

    fn send_chunk(&mut self, to: Contact, label: Label, chunk: Payload) {
        // No ticket of its own process is as high.
        let letter = Letter { message: Message::Chunk(Ticket(u64::MAX), label), payload: Some(chunk) };
        self.outbox.extend((to.id != self.me).then_some((to, letter)));
    }

    /// The members that it can dial, and whoever has just spoken to it.
    fn audience(&self, plan: &Plan) -> Vec<Contact> {
        let mut all = Vec::from_iter(plan.dialable().map(|info| info.contact));
        let others = Vec::from_iter(self.heard.callers.iter().filter(|id| all.iter().all(|it| it.id != **id)));
        all.extend(others.into_iter().map(|id| Contact::from(*id)));
        all
    }

    /// An entry under the swarm's key that says nothing yet.
    fn tally(&self) -> Option<Tally> {
        Some(Tally { info: self.heard.info.clone()?, may_own: true, holding: None, group: None })
    }
}

fn in_round(message: &mut Message) -> Option<&mut RoundMessage> {
    if let Message::Round(_, inner) = message { Some(inner) } else { None }
}

/// What a message's sender says of itself in it.
fn own_info(message: &mut Message) -> Option<&mut PeerInfo> {
    match message {
        Message::Hail(hail) => Some(&mut hail.standing.info),
        _ => match in_round(message)? {
            RoundMessage::CheckIn(check_in) => Some(&mut check_in.entry.info),
            RoundMessage::Tally(tally) => Some(&mut tally.info),
            _ => None,
        },
    }
}

//! `forge_seal`: histories that an attacker has sealed by itself, with weights of its choice.

use std::sync::Arc;

use swarmstep_protocol::messages::{Label, NewView, Papers, Plan, Set, Turnout};
use swarmstep_protocol::{
    Ballot, Body, Charter, Contribution, Epoch, FakeSigner, Manifest, Message, Payload, PeerId, Roster, Seal, Signer,
    Span, Tier, UncheckedProposal, UncheckedSeal, Update,
};
use swarmstep_tensor::Stage;

use super::{Attacker, parts, roles};
use crate::sim::machine::ORGANISER;
use crate::sim::symbol::{self, Lineage};

/// It offers a new forgery after so many turns.
const TURNS: u64 = 8;
const LONGER: usize = 4;
const ENORMOUS: u64 = 60_000;

pub struct Forgery {
    /// Oldest first.
    seals: Vec<Seal>,
    state: Vec<Payload>,
    update: Vec<Payload>,
}

impl Forgery {
    fn tip(&self) -> &Seal {
        self.seals.last().expect("there is one")
    }

    fn papers(&self) -> Message {
        let (seals, tip) = (self.seals.iter().map(|seal| seal.packed(None)).collect(), self.tip().hash());
        let round = Some((NewView::Inherited, Default::default()));
        Message::Papers(Papers { seals, tip, round, addresses: Vec::new(), pass_to: Vec::new() })
    }
}

impl Attacker {
    pub(super) fn offer_forgery(&mut self, charter: &Charter, tip: &Seal, plan: &Plan) {
        let Some(info) = self.heard.info.as_ref().filter(|_| self.turns.is_multiple_of(TURNS) && tip.halt().is_none())
        else {
            return;
        };
        let (roster, kind) = (roles::ruled_by(info, &tip.roster), self.turns / TURNS % 3);
        let update = parts::made_up(charter, Stage::Update);
        let state = symbol::state(&charter.model, Lineage::made_up(tip.closed));
        let mut body = self.child(charter, tip, Some(&roster), &update, &state);
        match kind {
            0 => {}
            // A skip to an enormous epoch.
            1 => {
                body = Body {
                    epoch: Epoch(tip.epoch.0 + ENORMOUS),
                    closed: tip.closed,
                    update: None,
                    state: tip.state.clone(),
                    ..body
                }
            }
            // Nobody has its parent, so nobody can check what it says of its ancestors.
            _ => (body.parent, body.lineage) = (body.state.root(), tip.lineage.clone()),
        }
        let next = |parent: &Seal| self.sealed(charter, self.child(charter, parent, None, &update, &state));
        let seals = Vec::from_iter(std::iter::successors(self.sealed(charter, body), next).take(LONGER));
        if seals.is_empty() {
            return;
        }
        let forgery = Forgery { seals, state, update };
        let (audience, root) = (self.audience(plan), forgery.tip().state_root());
        self.send(audience.clone(), &forgery.papers());
        self.send(audience.clone(), &Message::Have(Box::new(self.having(root, charter.model.state_chunks(), true))));
        self.forgery = Some(forgery);
        if let Some(mut hail) = self.heard.hail.clone().map(|hail| Message::Hail(Box::new(hail))) {
            self.boast(&mut hail);
            self.send(audience, &hail);
        }
    }

    /// The child of `parent` in the round of a new `roster`, or else in the inherited one.
    fn child(
        &self,
        charter: &Charter,
        parent: &Seal,
        roster: Option<&Roster>,
        update: &[Payload],
        state: &[Payload],
    ) -> Body {
        let (epoch, contributor) = (parent.epoch.next(), self.me.key);
        // The target may be amended meanwhile.
        let spans =
            vec![Span { samples: 0..4 * charter.original().target.max(charter.target).0, state: parent.state_root() }];
        let format = charter.upload_formats().next();
        let groups = vec![vec![Contribution { contributor, epoch, spans, loss: None, weight: None, format }]];
        let vouchers = vec![parts::voucher(contributor, Set::of_swarm(groups.iter().map(Vec::as_slice)).id(), update)];
        let next = roster.unwrap_or(&parent.roster).clone();
        let round = Plan::new(parent.hash(), roster.is_some().into(), next.clone()).id;
        Body {
            epoch,
            closed: parent.closed + 1,
            parent: parent.hash(),
            round,
            lineage: if roster.is_some() { parent.lineage.fork(round, parent.rank()) } else { parent.lineage.clone() },
            ancestry: parent.next_ancestry(),
            deciders: vec![self.me],
            bases: parent.next_bases(charter.staleness),
            update: Some(Update { groups, vouchers }),
            state: Manifest::of(state),
            roster: next,
            ..Body::clone(parent)
        }
    }

    /// `None` if an amendment would have had to come into force in it.
    ///
    /// # Panics
    /// If it fails the checks that need no parent for another reason, since the attack would then test nothing.
    fn sealed(&self, charter: &Charter, body: Body) -> Option<Seal> {
        let is_amended = !body.eras.course.amendments().list().is_empty();
        let (proposal, ballot, signer) = (UncheckedProposal::new(body), Ballot(0), FakeSigner(self.me.key));
        let votes = Arc::from([Some(signer.sign(&ballot.digest(proposal.hash())))]);
        let checked = UncheckedSeal { proposal, ballot, votes }.check(charter, &ORGANISER, &signer);
        assert!(checked.is_ok() || is_amended, "a forgery is badly made: {checked:?}");
        checked.ok()
    }

    /// Its hails say that it has the forgery's state, and a large and lively round on it.
    pub(super) fn boast(&mut self, message: &mut Message) {
        let (Message::Hail(hail), Some(forgery)) = (message, &self.forgery) else { return };
        let (tip, standing) = (forgery.tip(), &mut hail.standing);
        let (heads, id) = (tip.roster.0.len() as u32, Plan::new(tip.hash(), 0, tip.roster.clone()).id);
        (standing.tip, standing.held) = (tip.rank(), Some(tip.rank()));
        (standing.round, standing.tier) =
            (Some(Turnout { heads, id, lively: true }), standing.tier.max(Tier::NearBacked));
        hail.busy = false;
    }

    /// Serves the forgery to whoever asks. Says whether it has.
    pub(super) fn answer_with_forgery(&mut self, from: PeerId, message: &Message) -> bool {
        let Some(forgery) = &self.forgery else { return false };
        let chunks_of =
            |root| [&forgery.state, &forgery.update].into_iter().find(|it| Manifest::of(it).root() == root).cloned();
        match message {
            Message::AskPapers(..) => self.send([from.into()], &forgery.papers()),
            Message::Have(have) => {
                let Some(chunks) = chunks_of(have.root) else { return false };
                self.send([from.into()], &Message::Have(Box::new(self.having(have.root, chunks.len() as u32, true))));
            }
            Message::Request(request) => {
                let Some(chunks) = chunks_of(request.root) else { return false };
                for &index in &request.chunks {
                    let label = Label::Piece { root: request.root, index, catching_up: request.catching_up };
                    self.send_chunk(from.into(), label, chunks[index as usize].clone());
                }
            }
            _ => return false,
        }
        true
    }
}

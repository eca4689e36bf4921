//! Turns what the protocol tells its user into the record's entries, in one way for real and simulated peers.

use swarmstep_protocol::{self as protocol, AnchorBody, Charter, Contribution, Note, PeerKey, Seal, Voters};

use super::{Anchored, Entry, Listing, Name, Offered, Sealed, Span, Stewardship, Wait};
use crate::scenario::Activity;

impl Entry {
    /// The epoch-0 `sealed` entry that stands for the run's start. A driver records it once, at the launch.
    pub fn start(charter: &Charter) -> Self {
        let genesis = Seal::genesis(charter);
        let staleness = charter.staleness.epochs();
        Self::Sealed(Box::new(Sealed {
            update_bytes: Some(charter.bytes(swarmstep_tensor::Stage::Update)),
            checkpoint_every: Some(charter.checkpoint_every),
            payload_bytes: Some(charter.gradient_bytes()),
            state_bytes: Some(charter.model.state_values() * size_of::<f32>() as u64),
            has_steward: charter.clauses.steward == Some(charter.founder),
            has_rendezvous: charter.clauses.rendezvous,
            ..Sealed::start(genesis.hash().into(), genesis.state_root().into(), charter.target.0, staleness)
        }))
    }

    /// The entry for any later seal.
    pub fn of_seal(seal: &Seal, name_of: impl Fn(&PeerKey) -> Name) -> Self {
        let named = |contribution: &Contribution| (name_of(&contribution.contributor), offered(contribution));
        let listing = seal.update.as_ref().map(|update| Listing::of(update.contributions().map(named)));
        let vouchers = seal.update.iter().flat_map(|update| &update.vouchers);
        let owners = vouchers.map(|it| (name_of(&it.owner), it.sums.iter().map(|&(chunk, _)| chunk).collect()));
        let mut sealed = sealed(seal);
        for change in seal.course().changes(seal.closed) {
            match change {
                protocol::Change::Target(target) => sealed.target_samples = Some(target.0),
                protocol::Change::CheckpointEvery(epochs) => sealed.checkpoint_every = Some(epochs),
                _ => {}
            }
        }
        Self::Sealed(Box::new(Sealed {
            amendments: seal.course().amendments().list().len(),
            listing,
            owners: owners.collect(),
            rollback: (seal.eras.rollback > 0).then_some(seal.eras.rollback),
            ..sealed
        }))
    }

    /// The entry for an anchor, after which `voters` vote.
    pub fn of_anchor(
        body: &AnchorBody,
        signers: &[PeerKey],
        voters: &Voters,
        name_of: impl Fn(&PeerKey) -> Name,
    ) -> Self {
        Self::Anchored(Box::new(Anchored {
            era: body.id.era,
            number: body.id.number,
            anchor: body.hash().into(),
            head: body.head.seal.into(),
            floor: body.floor.rank.seal.into(),
            rollback: body.rollback,
            voters: voters.list().iter().map(|voter| (name_of(&voter.peer), voter.file.0)).collect(),
            stewardship: match voters.stewardship() {
                swarmstep_protocol::Stewardship::Warrants => Stewardship::Warrants,
                swarmstep_protocol::Stewardship::Ordinary => Stewardship::Ordinary,
                swarmstep_protocol::Stewardship::Pinned(peer) => Stewardship::Pinned(name_of(&peer)),
            },
            signers: signers.iter().map(name_of).collect(),
        }))
    }

    /// The entry for a note. `name_of` gives the name of the enrolled peer that has a key.
    pub fn from_note(note: &Note, name_of: impl Fn(&PeerKey) -> Name) -> Self {
        match *note {
            Note::Offered(ref contribution) => Self::Offered(Box::new(offered(contribution))),
            Note::Uploaded { id, epoch, bytes, whole_bytes } => {
                Self::Uploaded { id: shortened(id), epoch: epoch.0, bytes, whole_bytes }
            }
            Note::Planned { epoch, schedule } => Self::Planned {
                epoch: epoch.0,
                window_s: schedule.window.get().as_secs_f64(),
                epoch_s: schedule.epoch.get().as_secs_f64(),
                tail_s: schedule.tail.get().as_secs_f64(),
                turn_s: schedule.turn.map(|turn| turn.get().as_secs_f64()),
            },
            Note::Sealed(ref seal) => Self::of_seal(seal, name_of),
            Note::Applied { epoch, seal, update, state, backed } => {
                Self::Applied { epoch: epoch.0, seal: seal.into(), update: update.into(), state: state.into(), backed }
            }
            Note::CaughtUp { epoch, seal, state, backed } => {
                Self::CaughtUp { epoch: epoch.0, seal: seal.into(), state: state.into(), backed }
            }
            Note::Backed(on) => Self::Backed { on },
            Note::ToldBacked { epoch, seal } => Self::ToldBacked { epoch: epoch.0, seal: seal.into() },
            Note::Waiting(wait) => Self::Waiting { wait: wait.map(waiting) },
            Note::Anchored { ref anchor, ref signers, ref voters } => {
                Self::of_anchor(&anchor.body, signers, voters, name_of)
            }
            Note::VoteFile(id) => Self::VoteFile { id: id.0 },
            Note::CaughtUpInPrivate { seal } => Self::CaughtUpInPrivate { seal: seal.into() },
            Note::Confirmed { ref signers } => Self::Confirmed { signers: signers.iter().map(name_of).collect() },
            Note::Conflict(_) => Self::Conflict,
            Note::Journaled { epoch, seal } => Self::Journaled { epoch: epoch.0, seal: seal.into() },
            Note::Discarded { epochs } => Self::Discarded { epochs },
            Note::Stored { epoch, state } => Self::Stored { epoch: epoch.0, state: state.into() },
            Note::Dropped { epoch, state } => Self::Dropped { epoch: epoch.0, state: state.into() },
            Note::SetAside { epoch, state } => Self::SetAside { epoch: epoch.0, state: state.into() },
            Note::Saved { epoch, state, ref holders } => {
                Self::Saved { epoch: epoch.0, state: state.into(), holders: holders.iter().map(name_of).collect() }
            }
            Note::ToldSaved { epoch, state } => Self::ToldSaved { epoch: epoch.0, state: state.into() },
            Note::Grouped { epoch, key, size } => Self::Grouped { epoch: epoch.0, group: key.into(), size },
            Note::Matched { epoch, found } => Self::Matched { epoch: epoch.0, found },
            Note::Mustered { epoch, size } => Self::Mustered { epoch: epoch.0, size },
            Note::Reached { epoch, stage } => Self::Reached { epoch: epoch.0, stage },
            Note::Held { epoch, reason } => Self::Held { epoch: epoch.0, reason },
            Note::Replaced { second_round, ref owner, failing } => {
                Self::Replaced { second_round, owner: Some(name_of(owner)), failing }
            }
            Note::Passed { epoch, milestone } => Self::Passed { epoch: epoch.0, milestone },
            Note::Restarted { epoch, reason } => Self::Restarted { epoch: epoch.0, reason },
            Note::Demoted { second_round, reason } => Self::Demoted { second_round, reason },
            Note::FirstSent(class) => Self::FirstSent { class },
            Note::Reset { parent, chunk } => Self::Reset { parent: parent.into(), chunk },
            Note::Doing(activity, on) => doing(activity, on),
            Note::Refused { reason, .. } => Self::Refused { reason: reason.to_string() },
        }
    }
}

/// A seal lists each of a thousand ids twice, so they are cut to 64 bits. The checker reports a clash.
fn shortened(id: swarmstep_tensor::Hash) -> Name {
    format!("{id:.16}").into()
}

fn short_id(contribution: &Contribution) -> Name {
    shortened(contribution.id())
}

fn offered(contribution: &Contribution) -> Offered {
    let spans = contribution.spans.iter().map(|span| Span(span.samples.start, span.samples.end, span.state.into()));
    Offered {
        format: contribution.format,
        ..Offered::new(short_id(contribution), contribution.epoch.0, spans.collect())
    }
}

fn sealed(seal: &Seal) -> Sealed {
    let (hash, parent, state) = (seal.hash().into(), seal.parent.into(), seal.state_root().into());
    match seal.update.as_ref().zip(seal.update_root()) {
        Some((update, root)) => {
            let groups = update.groups.iter().map(|group| group.iter().map(short_id).collect()).collect();
            Sealed::step(seal.epoch.0, hash, parent, seal.closed, groups, root.into(), state)
        }
        None => Sealed::skip(seal.epoch.0, hash, parent, seal.closed, state),
    }
}

fn waiting(wait: protocol::Wait) -> Wait {
    match wait {
        protocol::Wait::State { .. } => Wait::State,
        protocol::Wait::Quorum { .. } => Wait::Quorum,
        protocol::Wait::Backed { .. } => Wait::Backed,
        protocol::Wait::NewerState { .. } => Wait::NewerState,
        protocol::Wait::Voters { .. } => Wait::Voters,
        protocol::Wait::Download { .. } => Wait::Download,
        protocol::Wait::Seat => Wait::Seat,
        protocol::Wait::Votes => Wait::Votes,
        protocol::Wait::Trusted => Wait::Trusted,
        protocol::Wait::Disk { .. } => Wait::Disk,
        protocol::Wait::Unanchored { .. } => Wait::Unanchored,
        protocol::Wait::Mark { .. } => Wait::Mark,
    }
}

fn doing(activity: protocol::Activity, on: bool) -> Entry {
    let activity = match activity {
        protocol::Activity::Deciding => return Entry::Decider { on },
        protocol::Activity::Matching => Activity::Matching,
        protocol::Activity::Averaging => Activity::Averaging,
        protocol::Activity::Contributing => Activity::Contributing,
        protocol::Activity::Reducing => Activity::Reducing,
        protocol::Activity::Proposing => Activity::Proposing,
        protocol::Activity::Voting => Activity::Voting,
        protocol::Activity::Applying => Activity::Applying,
        protocol::Activity::Serving => Activity::Serving,
        protocol::Activity::CatchingUp => Activity::CatchingUp,
        protocol::Activity::Checkpointing => Activity::Checkpointing,
    };
    Entry::Doing { activity, on }
}

//! Keeps amendments in force through a recovery or a rollback, though the peers who are left may have missed some, or the
//! epochs at which they began.

use std::time::Duration;

use clap::Args;
use clap::builder::BoolishValueParser;
use swarmstep_node::trust::AmendmentRecord;
use swarmstep_node::visit::{FetchError, KnownAmendments, Visit};
use swarmstep_organiser::office::{Office, OfficeError};
use swarmstep_protocol::{Amendment, Amendments, Draft, Epoch};

use super::{PATIENCE, words};

/// With no quorum at work, the peers may all have restarted since the last anchor, and none can show its seal.
const OLD_HEAD_PATIENCE: Duration = Duration::from_secs(5);

/// What an order may need to be told, since no peer in reach can say it.
#[derive(Args)]
pub struct Told {
    /// The highest epoch that anybody has seen. It is asked for if amendments may have begun among peers who are away
    #[arg(long, value_name = "EPOCH", value_parser = clap::value_parser!(u64).range(..1 << 48))]
    pub reached: Option<u64>,
    /// Whether you pasted the answer for the last amendment that was signed offline. It is asked for if no peer in reach has that
    #[arg(long, value_name = "yes|no", value_parser = BoolishValueParser::new(), hide_possible_values = true)]
    pasted: Option<bool>,
    /// With a copy of the organiser's folder: you have checked the amendments and the voters that it lists
    #[arg(long)]
    vouch: bool,
}

/// What the key's folder adds to all that the peers know.
#[derive(Default)]
pub struct Brought {
    pub record: AmendmentRecord,
    /// Those that are known to have been delivered.
    pub confirmed: Amendments,
    /// An order must put the run beyond this epoch, or amendments that had begun would wait for theirs again.
    pub reached: Epoch,
}

/// What only the organiser can know. Each has the amendments that it is about.
#[derive(Debug, thiserror::Error)]
pub enum Unknown {
    #[error(
        "nothing here shows that the run got beyond epoch {0}, but those who are away may have. So it is unknown whether these \
         amendments had begun:{1}\nGive --reached EPOCH with the highest epoch that anybody has seen, as in a trainer's log or in \
         `swarmstep audit` of a peer's folder. Those up to it are then in force at once, and the others wait for their epochs"
    )]
    Reached(Epoch, String),
    #[error(
        "no peer in reach has these amendments, which were signed offline:{0}\nIf you pasted that answer, give --pasted yes, \
         which delivers them. If not, give --pasted no, which leaves them out"
    )]
    Pasted(String),
    #[error(
        "the organiser's folder is a copy, so the key may have signed amendments and revocations since, which these peers have \
         missed too. The run would have only these amendments:{0}\nIf one of the new voters was revoked, revoke them again \
         first. If an amendment is missing, stop the trainers until you have given it again after the order. Then give --vouch"
    )]
    Forgotten(String),
}

/// All at once, since with an offline key each try takes a trip.
#[derive(Debug, thiserror::Error)]
#[error("{}.\nNothing was ordered", Vec::from_iter(.0.iter().map(Unknown::to_string)).join(".\nAlso, "))]
pub struct Unknowns(Vec<Unknown>);

impl Brought {
    pub fn by(office: Option<Office>) -> Result<Self, OfficeError> {
        let Some(office) = office else { return Ok(Self::default()) };
        let (confirmed, reached) = office.confirmed_amendments()?;
        Ok(Self { record: office.amendment_record()?, confirmed, reached })
    }

    /// The amendments that the order of a draft is to name, so that no returning peer's rival list takes their place.
    pub fn to_name(&self, visit: &mut Visit, draft: &Draft) -> Result<Amendments, FetchError> {
        let patience = if draft.is_at_work { PATIENCE } else { OLD_HEAD_PATIENCE };
        let anchored = if visit.amendments_in_reach() > 0 { visit.anchored_amendments(patience)? } else { None };
        let named = draft.amendments(visit.charter().charter(), anchored, &self.confirmed);
        warn_of_rival(&named, &self.confirmed);
        Ok(named)
    }

    /// Names each amendment that it delivers, and that is not known to have been delivered before.
    pub fn warn(&self) {
        let list = self.record.sent.list();
        for &amendment in list.iter().skip(self.confirmed.list().len()) {
            let change = words::pending(list, amendment);
            eprintln!("  THIS ALSO DELIVERS AN AMENDMENT that the key has signed, and never seen confirmed: {change}.");
        }
    }

    /// Decides what is brought to peers that a quorum may have left behind, and that are known to have `reached` an epoch.
    pub fn settle(&mut self, told: &Told, theirs: &KnownAmendments, reached: Epoch) -> Result<(), Unknowns> {
        let mut unknowns = Vec::new();
        let is_news = |carried: &Amendments| carried.includes(&theirs.newest) && *carried != theirs.newest;
        match (self.record.carried.take().filter(is_news), told.pasted) {
            (Some(carried), Some(true)) => self.record.sent = carried,
            (Some(carried), None) => {
                let known = self.record.sent.list().len().max(theirs.newest.list().len());
                unknowns.push(Unknown::Pasted(lines(carried.list(), known..carried.list().len())));
                self.record.sent = carried;
            }
            _ => {}
        }
        let list = if self.record.sent.includes(&theirs.newest) { &self.record.sent } else { &theirs.newest }.list();
        if self.record.is_copy && !told.vouch {
            unknowns.push(Unknown::Forgotten(if list.is_empty() {
                " none".into()
            } else {
                lines(list, 0..list.len())
            }));
        }
        let counted = Amendment::in_order(list, |_| true).into_iter();
        let mut later = lines(list, counted.filter(|&at| list[at].from > reached.next()));
        later.extend((theirs.count > list.len()).then_some("\n  some that a peer has, and has not shown"));
        if !later.is_empty() && told.reached.is_none() {
            unknowns.push(Unknown::Reached(reached, later));
        }
        if unknowns.is_empty() { Ok(()) } else { Err(Unknowns(unknowns)) }
    }
}

/// Says so if the amendments that an order has `named` leave no room for some that were `confirmed`.
pub fn warn_of_rival(named: &Amendments, confirmed: &Amendments) {
    let (theirs, ours) = (named.list(), confirmed.list());
    let shared = theirs.iter().zip(ours).take_while(|(one, other)| one == other).count();
    if shared < theirs.len().min(ours.len()) {
        let lost = lines(ours, shared..ours.len());
        eprintln!(
            "  THE RUN HAS OTHER AMENDMENTS THAN THIS FOLDER HAS SEEN CONFIRMED. It will go on without these:{lost}"
        );
    }
}

fn lines(list: &[Amendment], places: impl Iterator<Item = usize>) -> String {
    places.map(|at| format!("\n  {}", words::pending(list, list[at]))).collect()
}

//! `swarmstep invite --stock`: numbered invitations for strangers, which open one after another.

use clap::Args;
use swarmstep_node::Scouted;
use swarmstep_node::trust::Invitation;
use swarmstep_organiser::office::Office;
use swarmstep_protocol::Epoch;

use super::{Command, Draft, Problem, with_members};
use crate::{Failure, sheet};

const HEADER: [&str; 3] = ["name", "from_epoch", "invitation"];

#[derive(Args)]
#[group(skip)]
pub struct Stock {
    /// In an open run: sign so many numbered invitations for strangers, as a CSV file for a form or a bot to hand out in order
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..=10_000))]
    #[arg(conflicts_with_all = ["name", "from", "renew"], requires_all = ["from_epoch", "every", "out"])]
    stock: Option<u32>,
    /// The epoch from which the first of them counts. `swarmstep status` shows where the run is
    #[arg(long, value_name = "EPOCH", requires = "stock")]
    from_epoch: Option<u32>,
    /// How many epochs later each further one counts, so that a stolen stock opens slowly. It may be a fraction
    #[arg(long, value_name = "EPOCHS", requires = "stock", value_parser = gap)]
    every: Option<f64>,
}

fn gap(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|epochs| (0.0..=1e9).contains(epochs)).ok_or("give a number of epochs, such as 60 or 0.5")
}

impl Stock {
    pub(super) fn sign(&self, office: &Office, command: &Command) -> Result<(), Failure> {
        let (Some(count), Some(first), Some(every), Some(path)) =
            (self.stock, self.from_epoch, self.every, &command.out)
        else {
            unreachable!("clap demands all of them");
        };
        path.symlink_metadata().map_or(Ok(()), |_| Err(Problem::Exists(path.clone())))?;
        let draft = Draft::new(path)?;
        let epochs = Vec::from_iter((0..count).map(|at| Epoch(u64::from(first) + (f64::from(at) * every) as u64)));
        let invitations = office.stock(&epochs, &command.peers)?;
        // The stock's own invitations may not count yet.
        let (known, scouted) = command.scout(office, &office.passing_invitation(&command.peers)?)?;
        let found = if let Scouted::Members(found) = scouted { Some(found) } else { None };
        let peers = with_members(invitations[0].peers(), found, known, office)?;
        let row = |invitation: &Invitation| {
            let volunteer = invitation.volunteer();
            vec![
                volunteer.name.to_string(),
                volunteer.first_epoch().0.to_string(),
                invitation.clone().with_peers(peers.clone()).to_string(),
            ]
        };
        let file =
            sheet::encode(b',', [HEADER.map(String::from).into()].into_iter().chain(invitations.iter().map(row)));
        // It is for programs, which would take a spreadsheet's byte order mark for part of the first title.
        draft.finish(file.strip_prefix(sheet::BYTE_ORDER_MARK.as_bytes()).unwrap_or(&file))?;
        let [first, last] = [&invitations[0], &invitations[invitations.len() - 1]].map(Invitation::volunteer);
        eprintln!(
            "Signed {count}: {} counts from epoch {}, and {} from epoch {}. Hand each to one person, in order, and keep the file private.",
            first.name,
            first.first_epoch(),
            last.name,
            last.first_epoch()
        );
        Ok(())
    }
}

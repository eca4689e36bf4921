//! `swarmstep claim`: gives a folder that was moved its vote back, or has the organiser's lists believed again.

use std::path::PathBuf;
use std::process::ExitCode;

use clap::Args;
use swarmstep_node::disk::{FolderError, IDENTITY_FILE, claim, vouch, vouch_for_running};
use swarmstep_organiser::office::{KEY_FILE, Office};

use crate::Failure;

const CAUTION: &str = "A folder that was copied or restored has lost its vote, since it may not know how it has voted. \
    And while a run has fewer than three voters, its first peer needs a claim after each reboot. \
    Claim a folder only if no other copy has run since this one was made, and none ever will. To claim a backup, a snapshot or a copy that \
    was left behind, can split the run in two and lose what it has saved. Likewise, claim the organiser's folder only if \
    no other copy has invited, revoked or ordered anything since this one was made, and none ever will.";

#[derive(Args)]
#[command(after_help = CAUTION)]
pub struct Command {
    /// The folder. If it was moved, its peer must not be running
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
}

impl Command {
    pub fn execute(self) -> Result<ExitCode, Failure> {
        let dir = self.dir.display();
        if self.dir.join(KEY_FILE).exists() {
            Office::open(&self.dir)?.claim()?;
            println!("{dir} is taken to list all that its key has signed. Use no other copy of the folder.");
            // A peer may have been given the same folder.
            if !self.dir.join(IDENTITY_FILE).exists() {
                return Ok(ExitCode::SUCCESS);
            }
        }
        let has_vote_again = match claim(&self.dir) {
            Err(FolderError::InUse(_)) if vouch_for_running(&self.dir)? => {
                println!("{dir} is taken to be its peer's newest folder. That peer has its vote again.");
                return Ok(ExitCode::SUCCESS);
            }
            Err(FolderError::InUse(_)) => {
                return Err(format!(
                    "{dir} is in use by a peer that awaits no claim, so nothing was changed. If the folder was moved, \
                     stop that peer first"
                )
                .into());
            }
            claimed => claimed?,
        };
        let is_vouched_for = match vouch(&self.dir) {
            // So it is on Windows. The claim has done all that it can before the start.
            Err(advice @ FolderError::NoMemoryForClaim(_)) => {
                println!("{dir} is taken to be the only copy, but {advice}.");
                return Ok(ExitCode::SUCCESS);
            }
            vouched => vouched?,
        };
        match (has_vote_again, is_vouched_for) {
            (true, _) => {
                println!("{dir} has its vote again. Start its peer, and delete every other copy of the folder.")
            }
            (_, true) => println!(
                "{dir} is taken to be its peer's newest folder. Start that peer before this machine restarts: it then has its vote."
            ),
            _ => println!("{dir} has no vote to claim: it has lost none by being copied. Nothing was changed."),
        }
        Ok(ExitCode::SUCCESS)
    }
}

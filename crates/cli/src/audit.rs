//! `swarmstep audit`: prints what a peer's chain of seals proves, for people or as JSON.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use clap::Args;
use serde_json::{Value, json};
use swarmstep_node::audit::{Audit, AuditError, Entry, Gap, Standing};
use swarmstep_protocol::{Amendment, Contribution, Onset, PeerKey, Samples, Update};

use crate::Failure;

#[derive(Args)]
pub struct Command {
    /// A peer's folder. It is only read, so the peer may be running
    folder: PathBuf,
    /// Print JSON, with whole keys and hashes
    #[arg(long)]
    json: bool,
}

impl Command {
    pub fn execute(self) -> Result<ExitCode, Failure> {
        let audit = match Audit::of(&self.folder) {
            Ok(audit) => audit,
            Err(
                error @ (AuditError::NoCharter(_)
                | AuditError::Misnamed(_)
                | AuditError::Folder(_)
                | AuditError::LacksOrder),
            ) => {
                return Err(error.into());
            }
            Err(finding) => {
                eprintln!("swarmstep: {finding}");
                return Ok(ExitCode::FAILURE);
            }
        };
        let out = &mut io::stdout().lock();
        let printed = if self.json { writeln!(out, "{:#}", to_json(&audit)) } else { print(out, &audit) };
        match printed {
            // A reader such as `head` has had enough.
            Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
            _ => Ok(ExitCode::SUCCESS),
        }
    }
}

fn describe(contribution: &Contribution) -> Value {
    json!({
        "peer": contribution.contributor.to_string(),
        "samples": contribution.samples().0,
        "format": contribution.format.map(|format| format.to_string()),
        "weight": contribution.counted().weight().get(),
    })
}

fn to_json(audit: &Audit) -> Value {
    let by_peer = |samples: BTreeMap<PeerKey, Samples>| -> Value {
        samples.into_iter().map(|(peer, samples)| (peer.to_string(), samples.0)).collect()
    };
    let entry = |entry: &Entry| {
        let standing = match entry.standing {
            Standing::Kept => "kept",
            Standing::Abandoned => "abandoned",
            Standing::Unknown => "unknown",
        };
        let mut described = json!({
            "epoch": entry.seal.epoch.0,
            "seal": entry.seal.hash().to_string(),
            "parent": entry.seal.parent.to_string(),
            "skip": entry.seal.update.is_none(),
            "standing": standing,
            "samples": by_peer(entry.samples()),
        });
        if entry.seal.charter(&audit.charter).upload_formats().next().is_some() {
            described["contributions"] =
                entry.seal.update.iter().flat_map(Update::contributions).map(describe).collect();
        }
        described
    };
    let amendment = |(Amendment { from, change }, onset): (_, Option<Onset>)| {
        let since = onset.map(|onset| onset.epoch.0);
        json!({ "from": from.0, "change": change, "since": since })
    };
    let gap = |gap: &Gap| json!({ "after": gap.after.0, "before": gap.before.0, "closed": gap.closed });
    json!({
        "name": audit.charter.name,
        "run": audit.charter.id().to_string(),
        "seals": audit.entries.iter().map(entry).collect::<Value>(),
        "gaps": audit.gaps.iter().map(gap).collect::<Value>(),
        "totals": by_peer(audit.totals()),
        "names": audit.names.iter().map(|(peer, name)| (peer.to_string(), name.as_str())).collect::<Value>(),
        "amendments": amendments(audit).map(amendment).collect::<Value>(),
        "torn_bytes": audit.torn_bytes,
    })
}

fn print(out: &mut impl Write, audit: &Audit) -> io::Result<()> {
    let name = audit.charter.name.replace(char::is_control, " ");
    writeln!(out, "run {name} ({:.8}): {} seals verified\n", audit.charter.id(), audit.entries.len())?;
    for entry in &audit.entries {
        let Entry { seal, standing } = entry;
        for gap in audit.gaps.iter().filter(|gap| gap.before == seal.epoch && *standing == Standing::Kept) {
            let Gap { after, before, closed } = gap;
            let is_unknown =
                |it: &Entry| it.standing == Standing::Unknown && (*after..*before).contains(&it.seal.epoch);
            let sure = if audit.entries.iter().any(is_unknown) { " that surely count" } else { "" };
            writeln!(out, "gap: this peer has no seals{sure} for {closed} epochs closed between {after} and {before}")?;
        }
        let remark = match standing {
            Standing::Kept => "",
            Standing::Abandoned => " (abandoned)",
            Standing::Unknown => " (may have been abandoned)",
        };
        write!(out, "epoch {} {:.8}{remark}: ", seal.epoch, seal.hash())?;
        let (sum, shares) = ranked(entry.samples());
        let shares: Vec<_> = shares.iter().map(|(peer, samples)| format!("{peer:.8} {samples}")).collect();
        match seal.update {
            Some(_) => writeln!(out, "{sum} samples from {}", shares.join(", "))?,
            None => writeln!(out, "a skip, with no update")?,
        }
    }
    let amended = audit.kept().last().map(|tip| crate::amend::words::entries(&audit.charter, tip.seal.course()));
    amended.iter().flatten().try_for_each(|line| writeln!(out, "amended: {line}"))?;
    if audit.torn_bytes > 0 {
        writeln!(out, "the log ends in {} bytes of an unfinished write, which are left out", audit.torn_bytes)?;
    }
    let (sum, shares) = ranked(audit.totals());
    let (seen, closed) = audit.epochs_seen_and_closed();
    writeln!(out, "\n{sum} samples in {seen} of the {closed} epochs closed on this peer's history")?;
    let name = |peer| audit.names.get(peer).map(|name| format!("  {name}")).unwrap_or_default();
    shares.iter().try_for_each(|(peer, samples)| writeln!(out, "{peer} {samples:>12}{}", name(peer)))
}

/// The last seal has them all, whatever gaps there are before it.
fn amendments(audit: &Audit) -> impl Iterator<Item = (Amendment, Option<Onset>)> {
    audit.kept().last().into_iter().flat_map(|tip| tip.seal.course().entries())
}

/// The sum, and the largest share first.
fn ranked(samples: BTreeMap<PeerKey, Samples>) -> (u64, Vec<(PeerKey, u64)>) {
    let mut shares: Vec<_> = samples.iter().map(|(peer, samples)| (*peer, samples.0)).collect();
    shares.sort_by_key(|(_, samples)| Reverse(*samples));
    (samples.into_values().sum::<Samples>().0, shares)
}

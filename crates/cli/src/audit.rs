//! `swarmstep audit`: prints what a peer's chain of seals proves, for people or as JSON.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io::{self, BufWriter, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use clap::Args;
use serde::ser::{Error, SerializeSeq};
use serde::{Serialize, Serializer};
use serde_json::{Value, json};
use swarmstep_node::audit::{Audit, AuditError, Gap, Standing, samples_in};
use swarmstep_protocol::{Amendment, Contribution, Onset, PeerKey, Samples, Seal, Update};

use crate::Failure;

/// The folder to audit.
#[derive(Args)]
#[group(required = true, multiple = false)]
pub struct Folder {
    /// A peer's folder, best the first peer's, which keeps all its seals. It is only read, so the peer may be running
    folder: Option<PathBuf>,
    /// The same, as the other commands take it
    #[arg(long, value_name = "FOLDER")]
    dir: Option<PathBuf>,
}

impl Folder {
    pub fn audit(self) -> Result<Audit, AuditError> {
        Audit::of(&self.folder.or(self.dir).expect("clap demands one"))
    }
}

#[derive(Args)]
pub struct Command {
    #[command(flatten)]
    folder: Folder,
    /// Print JSON, with whole keys and hashes
    #[arg(long)]
    json: bool,
}

impl Command {
    pub fn execute(self) -> Result<ExitCode, Failure> {
        let audit = match self.folder.audit() {
            Ok(audit) => audit,
            Err(error @ (AuditError::NoCharter(_) | AuditError::Misnamed(_) | AuditError::Folder(_))) => {
                return Err(error.into());
            }
            Err(finding) => {
                eprintln!("swarmstep: {finding}");
                return Ok(ExitCode::FAILURE);
            }
        };
        let out = &mut BufWriter::new(io::stdout().lock());
        let printed = if self.json { print_json(out, &audit) } else { print(out, &audit) };
        match printed.and_then(|()| out.flush()) {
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

fn by_peer(samples: &BTreeMap<PeerKey, Samples>) -> Value {
    samples.iter().map(|(peer, samples)| (peer.to_string(), samples.0)).collect()
}

fn describe_seal(audit: &Audit, seal: &Seal, standing: Standing) -> Value {
    let standing = match standing {
        Standing::Kept => "kept",
        Standing::Abandoned => "abandoned",
        Standing::Unknown => "unknown",
    };
    let mut described = json!({
        "epoch": seal.epoch.0,
        "seal": seal.hash().to_string(),
        "parent": seal.parent.to_string(),
        "skip": seal.update.is_none(),
        "standing": standing,
        "samples": by_peer(&samples_in(seal)),
    });
    if seal.charter(&audit.charter).upload_formats().next().is_some() {
        described["contributions"] = seal.update.iter().flat_map(Update::contributions).map(describe).collect();
    }
    described
}

/// The JSON, whose seals are read and written one at a time.
#[derive(Serialize)]
struct Report<'a> {
    #[serde(flatten)]
    summary: Value,
    #[serde(serialize_with = "each_seal")]
    seals: &'a Audit,
}

fn each_seal<S: Serializer>(audit: &Audit, serializer: S) -> Result<S::Ok, S::Error> {
    let mut seals = serializer.serialize_seq(Some(audit.entries.len()))?;
    for entry in &audit.entries {
        let seal = audit.seal(entry).map_err(S::Error::custom)?;
        seals.serialize_element(&describe_seal(audit, &seal, entry.standing))?;
    }
    seals.end()
}

fn print_json(out: &mut impl Write, audit: &Audit) -> io::Result<()> {
    let amendment = |(Amendment { from, change }, onset): (_, Option<Onset>)| {
        let since = onset.map(|onset| onset.epoch.0);
        json!({ "from": from.0, "change": change, "since": since })
    };
    let gap = |gap: &Gap| json!({ "after": gap.after.0, "before": gap.before.0, "closed": gap.closed });
    let summary = json!({
        "name": audit.charter.name,
        "run": audit.charter.id().to_string(),
        "gaps": audit.gaps.iter().map(gap).collect::<Value>(),
        "totals": by_peer(&audit.totals),
        "names": audit.names.iter().map(|(peer, name)| (peer.to_string(), name.as_str())).collect::<Value>(),
        "amendments": amendments(audit).map(amendment).collect::<Value>(),
        "torn_bytes": audit.torn_bytes,
    });
    serde_json::to_writer_pretty(&mut *out, &Report { summary, seals: audit })?;
    writeln!(out)
}

fn print(out: &mut impl Write, audit: &Audit) -> io::Result<()> {
    writeln!(out, "run {} ({:.8}): {} seals verified\n", audit.charter.name, audit.charter.id(), audit.entries.len())?;
    for entry in &audit.entries {
        let (seal, standing) = (audit.seal(entry).map_err(io::Error::other)?, entry.standing);
        for gap in audit.gaps.iter().filter(|gap| gap.before == seal.epoch && standing == Standing::Kept) {
            let Gap { after, before, closed } = gap;
            writeln!(out, "gap: this peer has no seals for {closed} epochs closed between {after} and {before}")?;
        }
        let remark = match standing {
            Standing::Kept => "",
            Standing::Abandoned => " (abandoned)",
            Standing::Unknown => " (may have been abandoned)",
        };
        write!(out, "epoch {} {:.8}{remark}: ", seal.epoch, seal.hash())?;
        let (sum, shares) = ranked(&samples_in(&seal));
        let shares: Vec<_> = shares.iter().map(|(peer, samples)| format!("{peer:.8} {samples}")).collect();
        match seal.update {
            Some(_) => writeln!(out, "{sum} samples from {}", shares.join(", "))?,
            None => writeln!(out, "a skip, with no update")?,
        }
    }
    amendments(audit).try_for_each(|entry| writeln!(out, "amended: {}", crate::amend::words::entry(entry)))?;
    if audit.torn_bytes > 0 {
        writeln!(out, "the log ends in {} bytes of an unfinished write, which are left out", audit.torn_bytes)?;
    }
    let (sum, shares) = ranked(&audit.totals);
    let (seen, closed) = audit.epochs_seen_and_closed();
    writeln!(out, "\n{sum} samples in {seen} of the {closed} epochs closed on this peer's history")?;
    let name = |peer| audit.names.get(peer).map(|name| format!("  {name}")).unwrap_or_default();
    shares.iter().try_for_each(|(peer, samples)| writeln!(out, "{peer} {samples:>12}{}", name(peer)))
}

/// The last seal has them all, whatever gaps there are before it.
fn amendments(audit: &Audit) -> impl Iterator<Item = (Amendment, Option<Onset>)> {
    audit.tip.iter().flat_map(|tip| tip.course().entries())
}

/// The sum, and the largest share first.
fn ranked(samples: &BTreeMap<PeerKey, Samples>) -> (u64, Vec<(PeerKey, u64)>) {
    let mut shares: Vec<_> = samples.iter().map(|(peer, samples)| (*peer, samples.0)).collect();
    shares.sort_by_key(|(_, samples)| Reverse(*samples));
    (samples.values().copied().sum::<Samples>().0, shares)
}

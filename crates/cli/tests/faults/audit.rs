//! `swarmstep audit` on the folders that real runs leave, as they are and after tampering.

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::path::Path;
use std::process::{Command, Output};

use serde_json::{Value, json};
use swarmstep_lab::record::{Digest, Entry, History, Name};
use swarmstep_node::Ed25519Verifier;
use swarmstep_node::audit::{Audit, Entry as AuditEntry, Standing};
use swarmstep_node::disk::{SEALS_FILE, read_seals, read_signed_charter};
use swarmstep_protocol::{Ballot, Body, Lineage, UncheckedProposal, UncheckedSeal};

use crate::forged_logs::{forge, sign_alone};
use crate::play;
use crate::run::Run;

fn audit(folder: &Path, options: &[&str]) -> Output {
    Command::new(env!("CARGO_BIN_EXE_swarmstep")).arg("audit").arg(folder).args(options).output().unwrap()
}

fn audit_json(folder: &Path) -> Value {
    let output = audit(folder, &["--json"]);
    assert!(output.status.success(), "{}: {}", folder.display(), String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).unwrap()
}

/// Audits every folder of a real run. Each of `phrases` must be said of at least one.
pub fn assert_folders_agree_with_the_record(run: &Run, phrases: &[&str]) {
    let Some(folder) = &run.folder else { return };
    let names: HashMap<String, Name> = serde_json::from_slice(&fs::read(folder.join("names.json")).unwrap()).unwrap();
    let keys: HashMap<&Name, &String> = names.iter().map(|(key, name)| (name, key)).collect();
    let (history, mut said) = (History::of(&run.lines), String::new());
    let digest = |value: &Value| serde_json::from_value::<Digest>(value.clone()).unwrap();
    for peer in run.survivors() {
        let folder = folder.join("peers").join(&**peer);
        let found = audit_json(&folder);
        let seals = found["seals"].as_array().unwrap();
        let tip = digest(&seals.iter().rfind(|seal| seal["standing"] == "kept").unwrap()["seal"]);
        // The run's end is a kill, which may come between applying a seal and logging it.
        let applied = run.applied(peer, &(0.0..f64::MAX));
        assert!(history.ancestry(tip).any(|known| known.sealed.seal == applied[applied.len() - 3]), "{peer}");

        let (mut totals, mut updates_seen) = (BTreeMap::<&String, u64>::new(), 0);
        for seal in seals {
            let sealed = history.seal(digest(&seal["seal"])).unwrap().sealed;
            let is_kept = history.ancestry(tip).any(|known| known.sealed.seal == sealed.seal);
            let mut samples = BTreeMap::<&String, u64>::new();
            for (contributor, offered) in sealed.groups.iter().flatten().map(|id| history.offer(id).unwrap()) {
                *samples.entry(keys[contributor]).or_default() += offered.sample_count();
                if is_kept {
                    *totals.entry(keys[contributor]).or_default() += offered.sample_count();
                }
            }
            updates_seen += u64::from(is_kept && sealed.is_step());
            let standing = if is_kept { "kept" } else { "abandoned" };
            let expected = json!({
                "epoch": sealed.epoch, "seal": sealed.seal, "parent": sealed.parent,
                "skip": !sealed.is_step(), "standing": standing, "samples": samples,
            });
            assert_eq!(*seal, expected, "{peer}");
        }
        assert_eq!(found["totals"], json!(totals), "{peer}");
        let unseen: u64 = found["gaps"].as_array().unwrap().iter().map(|gap| gap["closed"].as_u64().unwrap()).sum();
        assert_eq!(updates_seen + unseen, history.closed(tip) as u64, "{peer}");
        said += &String::from_utf8(audit(&folder, &[]).stdout).unwrap();
    }
    phrases.iter().for_each(|phrase| assert!(said.contains(phrase), "no audit said `{phrase}`:\n{said}"));
}

/// Some peer of a real run has logged a seal after its child, and none has a gap left since its first seal.
pub fn assert_missed_seals_were_fetched(run: &Run) {
    let Some(folder) = &run.folder else { return };
    let mut has_fetched = false;
    for peer in run.survivors() {
        let folder = folder.join("peers").join(&**peer);
        let gaps = Audit::of(&folder).unwrap().gaps;
        assert!(gaps.iter().all(|gap| gap.after.0 == 0), "{peer}: {gaps:?}");
        let logged = Vec::from_iter(read_seals(&folder).unwrap().0.map(|seal| seal.unwrap().proposal));
        has_fetched |= logged.windows(2).any(|pair| pair[0].epoch_and_parent().1 == pair[1].hash());
    }
    assert!(has_fetched, "no peer has had a gap");
}

/// Has each peer that left a branch of a real run go back to it, shorter though it is, and restart from before the fork.
pub fn assert_a_restart_brings_back_no_lost_branch(run: &Run) {
    let Some(folder) = &run.folder else { return };
    let mut tried = 0;
    for peer in run.survivors() {
        let folder = folder.join("peers").join(&**peer);
        let Audit { entries, .. } = Audit::of(&folder).unwrap();
        let Some(rival) = entries.iter().rfind(|it| it.standing == Standing::Abandoned) else { continue };
        let is_shared = |it: &&AuditEntry| it.standing == Standing::Kept && rival.seal.descends_from(it.seal.rank());
        let Some(shared) = entries.iter().find(is_shared) else { continue };
        let logged = read_seals(&folder).unwrap().0.map(Result::unwrap);
        let seals = Vec::from_iter(logged.chain([rival.seal.unchecked(), shared.seal.unchecked()]));
        fs::write(folder.join(SEALS_FILE), forge(&seals)).unwrap();
        assert_eq!(Audit::of(&folder).unwrap().kept().last().unwrap().seal.rank(), rival.seal.rank(), "{peer}");
        tried += 1;
    }
    assert!(tried > 0, "no peer has logged both sides of a fork");
}

#[test]
fn an_audit_refuses_a_changed_chain_and_reports_a_torn_or_thinned_one() {
    let run = play::real("untroubled");
    assert_folders_agree_with_the_record(&run, &[]);
    assert!(!run.lines.iter().any(|line| matches!(line.entry, Entry::Discarded { .. })));
    let folder = run.folder.unwrap().join("peers/open-0");
    let (charter, path) = (read_signed_charter(&folder).unwrap().unwrap(), folder.join(SEALS_FILE));
    let seals: Vec<_> = read_seals(&folder).unwrap().0.map(Result::unwrap).collect();
    let log = forge(&seals);
    assert!(seals.len() > 4 && fs::read(&path).unwrap().starts_with(&log));

    let refused = |bytes: Vec<u8>, phrase: &str| {
        fs::write(&path, bytes).unwrap();
        let output = audit(&folder, &[]);
        let said = String::from_utf8(output.stderr).unwrap();
        assert_eq!((output.status.code(), said.lines().count(), output.stdout.len()), (Some(1), 1, 0), "{said}");
        assert!(said.contains(phrase), "{said}");
    };
    let third_at = forge(&seals[..2]).len();
    for at in [third_at, third_at + 5, third_at + 10, third_at + 100] {
        let mut flipped = log.clone();
        flipped[at] ^= 1;
        refused(flipped, "record 3 of the chain is damaged");
    }
    let with_third = |seal| forge(&[&seals[..2], &[seal], &seals[3..]].concat());
    let changed = |change: fn(&mut Body)| {
        let mut body = Body::clone(&charter.check(seals[2].clone(), &Ed25519Verifier).unwrap());
        change(&mut body);
        with_third(UncheckedSeal { proposal: UncheckedProposal::new(body), ..seals[2].clone() })
    };
    refused(changed(|body| body.update.as_mut().unwrap().groups[0][0].contributor.0[0] ^= 1), "record 3");
    refused(changed(|body| body.update.as_mut().unwrap().groups[0][0].spans[0].samples.start += 1), "record 3");
    refused(changed(|body| body.parent.0[0] ^= 1), "majority");
    refused(with_third(UncheckedSeal { ballot: Ballot(u64::MAX), ..seals[2].clone() }), "majority");
    // With a key of its own for a decider a forged seal is valid by itself, and only its links give it away.
    let usurped = |change: fn(&mut Body)| {
        let mut body = Body::clone(&charter.check(seals[2].clone(), &Ed25519Verifier).unwrap());
        change(&mut body);
        with_third(sign_alone(body))
    };
    refused(usurped(|_| {}), "the chain breaks at epoch");
    refused(usurped(|body| body.parent.0[0] ^= 1), "the chain breaks at epoch");

    fs::write(&path, forge(&[&seals[..2], &seals[3..]].concat())).unwrap();
    assert_eq!(audit_json(&folder)["gaps"], json!([{ "after": 2, "before": 4, "closed": 1 }]));
    assert!(String::from_utf8(audit(&folder, &[]).stdout).unwrap().contains("gap: "));
    // The seal that fills it comes last in the log, and does not end the history.
    fs::write(&path, forge(&[&seals[..2], &seals[3..], &seals[2..3]].concat())).unwrap();
    assert_eq!(Audit::of(&folder).unwrap().kept().count(), seals.len());

    // After a gap with more rosters than a lineage remembers, a floor still shows what was kept, unless an order came between.
    let [floor, fourth, fifth] = [1, 3, 4].map(|at| charter.check(seals[at].clone(), &Ed25519Verifier).unwrap());
    let elsewhere = swarmstep_protocol::Rank { branch: fifth.round, ..fourth.rank() };
    for (floor, order, standing) in [(floor.rank(), 0, Standing::Kept), (elsewhere, 7, Standing::Unknown)] {
        let mut body = Body { floor, ..Body::clone(&fifth) };
        body.lineage = (0..40).fold(Lineage::default(), |lineage, _| lineage.fork(fifth.round, fourth.rank()));
        body.eras.order = order;
        // A restart from a state of before the gap changes nothing.
        for restart in [&[], &seals[..1]] {
            fs::write(&path, forge(&[&seals[..2], &[sign_alone(body.clone())], restart].concat())).unwrap();
            let standings = Vec::from_iter(Audit::of(&folder).unwrap().entries.iter().map(|entry| entry.standing));
            assert_eq!(standings, [standing, standing, Standing::Kept]);
        }
    }

    // It neither repairs a torn log, as a peer would, nor minds that a peer holds the folder.
    let torn = &log[..forge(&seals[..3]).len() + 50];
    fs::write(&path, torn).unwrap();
    let lock = File::open(folder.join("lock")).unwrap();
    lock.lock().unwrap();
    let found = audit_json(&folder);
    assert_eq!((found["seals"].as_array().unwrap().len(), &found["torn_bytes"]), (3, &json!(50)));
    assert_eq!(fs::read(&path).unwrap(), torn);
}

#[test]
fn a_folder_that_is_no_peers_is_refused_in_one_line() {
    let folder = tempfile::tempdir().unwrap();
    let output = audit(folder.path(), &[]);
    let said = String::from_utf8(output.stderr).unwrap();
    assert_eq!((output.status.code(), said.lines().count()), (Some(2), 1), "{said}");
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
}

//! A run's page for the public, as one file. It has only what is named here, so no address can get in.

use serde_json::{Value, json};
use swarmstep_node::Status;
use swarmstep_node::audit::Audit;

const SCRIPTS: [&str; 3] =
    [include_str!("../page/chart.js"), include_str!("../page/parts.js"), include_str!("../page/public.js")];
const MOST_POINTS: usize = 500;

/// The page, with the curves of a peer's status, the samples in its seals, and the `credits` for those.
pub fn public_page(status: &Status, audit: &Audit, credits: Value) -> String {
    let history = status.history.iter().map(|it| {
        let rate = status.measures.get(&it.epoch).map(|it| it.learning_rate);
        json!({ "epoch": it.epoch, "loss": it.loss, "peers": it.peers, "after_gap": it.after_gap, "rate": rate })
    });
    let sums = Vec::from_iter(audit.kept().scan(0, |sum, entry| {
        *sum += entry.samples().values().map(|it| it.0).sum::<u64>();
        Some(json!([entry.seal.epoch.0, *sum]))
    }));
    let run = json!({
        "name": status.run.name,
        "id": status.run.id,
        "epoch": audit.kept().last().map_or(0, |it| it.seal.epoch.0),
        "saved": status.saved,
        "history": Vec::from_iter(history),
        "held_out": status.held_out,
        "samples": Vec::from_iter(sums.iter().rev().step_by(sums.len() / MOST_POINTS + 1).rev()),
        "credits": credits,
        "written_at_s": std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs(),
    });
    // A browser loads no module beside a page that is opened from a disk, so they become one.
    let lines = SCRIPTS.iter().flat_map(|it| it.lines()).filter(|it| !it.starts_with("import "));
    format!(
        include_str!("../page/public.html"),
        style = include_str!("../page/page.css"),
        script = Vec::from_iter(lines).join("\n"),
        // No name can then end the element.
        run = run.to_string().replace('<', "\\u003c"),
    )
}

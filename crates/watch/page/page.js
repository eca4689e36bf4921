// Fetches the peer's status and fills in the page. Names are other people's, so all text goes in as text, never as markup.

import { drawChart } from "./chart.js";

const REFRESH_MS = 1000;
const PHASES = {
  searching: "looking for the swarm",
  catching_up: "catching up",
  waiting: "waiting",
  guest: "waiting for a seat",
  training: "training",
  helping: "helping",
  averaging: "averaging",
  leaving: "leaving",
  stopped: "not running",
  not_answering: "not answering (it may be paused)",
};
const isLive = (phase) => !["stopped", "not_answering"].includes(phase);
const WARNINGS = {
  uplink_too_slow: (warning) =>
    `Your samples are not being counted: this peer uploads ${bytes(warning.bytes_per_s)}/s, and a gradient an epoch takes ` +
    `more than ${bytes(warning.needed_bytes_per_s)}/s. Raise its upload cap, use a faster link, or help without training.`,
  not_counted: () =>
    "Your samples are not being counted: epochs close before this peer has computed and sent a batch. " +
    "Use smaller batches, and see that the loop hands in gradients.",
  unsound_gradients: (warning) =>
    `Your batches are being dropped: their gradients are ${warning.are_finite ? "over the run's gradient_limit" : "NaN or infinite"}.`,
  same_batches: () =>
    "Another peer computed identical gradients, so both train on the same rows, and only one's work counts. " +
    "Draw rows with sampler() or draw(), or give each peer a seed of its own.",
  standstill: (warning) => warning.lacks_trainers
    ? "No epoch has closed for over a minute: no trainer is handing in sound batches."
    : "This epoch is taking far longer than those before it. See whether trainers have left, or links slowed.",
  not_saved: (warning) =>
    `No checkpoint of the last ${warning.epochs} epochs is saved: ` +
    (warning.lacks_voters ? "that takes three peers that may vote." : "no three voters hold the same one. Check their disks."),
  not_backed: ({ present, needed, voters }) =>
    `No quorum backs this peer's epochs, so they are not being saved and may be lost: it takes ${needed} of the ${voters} voters, ` +
    `and this peer reaches ${present}. ` +
    (present < needed ? "Start the absent ones, or check this machine's connection. " : "Check that they still run, that one peer can be dialled, and that their disks have room. ") +
    "If voters are gone for good, the organiser can run swarmstep recover.",
  lacks_backed: ({ epoch }) =>
    `This peer's epochs are not being saved and may be lost: the voters wait for a peer that has the backed epoch ${epoch}, which this branch lacks. ` +
    "Start the peers that were online last. If they are gone for good, the organiser can run swarmstep recover --force, which gives up the epochs that only they had.",
  conflict: () =>
    "Another peer's anchors conflict with this one's, so the run has two histories that will not merge. " +
    "The organiser can choose one with swarmstep recover.",
  set_aside: ({ epoch, seal, checkpoints }) =>
    `The run has gone on without a checkpoint that may have been saved, and this peer keeps it: epoch ${epoch}, the newest of ${checkpoints} set aside. ` +
    `Take it out with swarmstep export --seal ${seal}, or have the organiser go back to it with swarmstep rollback --seal ${seal}.`,
  cannot_mark: () =>
    "This peer cannot write its epoch to its folder, so it goes to no new epoch and offers no gradients. " +
    "Free some space on that disk, or check it.",
  went_back: ({ had, kept }) =>
    `The run had ${count(had, "update")}, and has gone on from ${kept ? `update ${kept}` : "its first weights"}, ` +
    "as no later state was left undamaged on a disk in reach. If you have a sound copy of a folder, stop the peers and start from that.",
  discarded: (warning) =>
    `This peer's branch has lost, in a split of the swarm or by the organiser's order, with ${count(warning.epochs, "epoch")} discarded. ` +
    "It goes on from the other branch's parameters.",
};
const DROP_REASONS = {
  not_finite: "the gradient or the loss was NaN or infinite",
  too_large: "the gradient was over the run's gradient_limit",
  no_gradient: "there was no gradient",
  scaler: "the GradScaler overflowed, or may not have unscaled",
  parameters_changed: "the loop had changed the parameters",
  rows_unknown: "the sampler could not tell the rows",
  mixed_losses: "the loop began or ceased to accumulate batches",
  interrupted: "an error or an interrupt cut a step short",
  repeated: "the rows or the gradient were repeated",
  missed_epoch: "the epoch closed first, or left the contribution out",
};

const byId = (id) => document.getElementById(id);
const say = (id, text) => { if (byId(id).textContent !== text) byId(id).textContent = text; };
const number = (value) => value.toLocaleString("en");
const count = (value, noun) => `${number(value)} ${noun}${value === 1 ? "" : "s"}`;
const percent = (part, whole) => `${((100 * part) / (whole || 1)).toFixed(1)}%`;
const seconds = (value) => (value < 120 ? `${value.toFixed(value < 10 ? 1 : 0)} s` : `${Math.round(value / 60)} min`);
const sentence = (...parts) => parts.filter(Boolean).join(", ");

function bytes(value) {
  const power = Math.min(5, Math.floor(Math.log10(Math.max(value, 1)) / 3));
  return `${(value / 1000 ** power).toFixed(power ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB", "PB"][power]}`;
}

function element(name, className, ...children) {
  const made = Object.assign(document.createElement(name), { className });
  made.append(...children);
  return made;
}

function fillTable(id, rows, empty) {
  const nothing = element("tr", "", Object.assign(element("td", "faint empty", empty), { colSpan: 5 }));
  byId(id).tBodies[0].replaceChildren(...(rows.length ? rows : [nothing]));
}

function showProgress({ catch_up, progress, run, phase, epoch, swarm_epoch }) {
  let [fraction, note] = [0, !isLive(phase) ? "when this peer last ran" : phase === "waiting" ? "none until the wait is over" : "no forecast for the next yet"];
  if (catch_up) {
    fraction = catch_up.done_bytes / (catch_up.total_bytes || 1);
    note = `catching up: ${bytes(catch_up.done_bytes)} of ${bytes(catch_up.total_bytes)}`;
  } else if (progress) {
    fraction = progress.fraction;
    note = progress.due_in_s > 0 ? `${count(run.target_samples, "sample")} in about ${seconds(progress.due_in_s)}` : "the next is closing";
  }
  byId("progress").value = fraction;
  const apart = epoch === null || swarm_epoch > epoch + 1;
  say("epoch-note", apart ? `the swarm was last seen at ${number(swarm_epoch)}` + (catch_up ? `; ${note}` : "") : note);
}

function showTiles(status) {
  const { traffic, history } = status;
  const losses = history.filter((record) => record.loss !== null);
  const running = isLive(status.phase);
  say("epoch", status.epoch === null ? "–" : number(status.epoch));
  const backedTo = status.backed_epoch ?? null;
  const backing = status.backed ? "backed" : backedTo === null ? "not backed" : `backed to ${number(backedTo)}`;
  say("backed", status.epoch === null || !running ? "" : backing);
  byId("backed").className = backedTo === null ? "" : "well";
  showProgress(status);
  say("saved", status.saved === null ? "–" : number(status.saved));
  say("saved-note", status.saved === null ? "no checkpoint yet" : "only later epochs can be lost");
  say("loss", losses.at(-1)?.loss.toFixed(3) ?? "–");
  say("loss-note", losses.length ? `${losses[0].loss.toFixed(3)} at epoch ${number(losses[0].epoch)}` : "none reported yet");
  say("peers", running ? number(status.peers_online) : "–");
  say("peers-note", !running ? "" : status.dialable_at ? `they can dial you at ${status.dialable_at}` : "they cannot dial you");
  say("own", number(status.samples_counted));
  say("own-note", running && !status.trains ? "this peer helps without training" : `${percent(status.samples_counted, status.samples_seen)} of all that it has seen`);
  const drops = Object.entries(status.drop_reasons).map(([reason, batches]) => `${number(batches)} as ${DROP_REASONS[reason]}`);
  say("dropped", drops.length ? `Batches dropped: ${drops.join("; ")}` : "");
  say("traffic", bytes(traffic.month_bytes));
  say("traffic-note", sentence(
    traffic.max_monthly_bytes !== null && `capped at ${bytes(traffic.max_monthly_bytes)}`,
    traffic.expected_monthly_bytes !== null && `${bytes(traffic.expected_monthly_bytes)} a month at this pace`,
  ));
}

function showCharts({ history }) {
  const waiting = "No epoch yet";
  drawChart(byId("loss-chart"), history, {
    value: (record) => record.loss, format: (loss) => loss.toFixed(4), empty: history.length ? "The trainers report no loss" : waiting,
  });
  drawChart(byId("time-chart"), history, { value: (record) => record.duration_s, format: seconds, empty: waiting, fromZero: true });
  drawChart(byId("peers-chart"), history, { value: (record) => record.peers, format: number, empty: waiting, fromZero: true, leastStep: 1 });
}

function showTables({ contributors, contributor_count, samples_seen, checkpoints }) {
  say("contributor-count", `${number(contributor_count)} in all`);
  fillTable("contributors", contributors.map((contributor, index) => {
    const name = contributor.name ?? `peer ${contributor.peer.slice(0, 8)}`;
    const { own, peers } = contributor;
    return element("tr", own ? "own" : "",
      element("td", "faint", String(index + 1)),
      Object.assign(element("td", "name", element("bdi", "", name), own ? " (you)" : ""), { title: `${name}, ${count(peers, "peer")}` }),
      element("td", "share", Object.assign(element("progress", ""), { value: contributor.samples / contributors[0].samples })),
      element("td", "number", number(contributor.samples)),
      element("td", "number", percent(contributor.samples, samples_seen)));
  }), "Nobody yet.");
  fillTable("checkpoints", [...checkpoints].reverse().map((saved, index) => element("tr", index ? "faint" : "",
    element("td", "", number(saved.epoch)),
    Object.assign(element("td", "hash", saved.state.slice(0, 20)), { title: saved.state }),
    element("td", "number", index ? "superseded" : count(saved.holders, "peer")),
  )), "None yet. A checkpoint is saved once three voters hold it.");
}

function showNotices(texts) {
  if (byId("notices").textContent !== texts.join("")) byId("notices").replaceChildren(...texts.map((text) => element("p", "", text)));
}

function showPhase(text, well) {
  say("phase", text);
  byId("phase").className = well ? "well" : "";
}

function show(status) {
  document.title = status.epoch === null ? status.run.name : `${status.run.name} · epoch ${status.epoch}`;
  say("run", status.run.name);
  showPhase(`This peer is ${PHASES[status.phase]}`, ["training", "helping", "averaging"].includes(status.phase));
  const stopped = isLive(status.phase) ? [] : [`This peer is ${PHASES[status.phase]}, so the page shows what it last saw. The swarm may have gone on.`];
  const waiting = status.waiting === null ? [] : [`This peer is ${status.waiting}.`];
  showNotices([...stopped, ...waiting, ...status.warnings.map((warning) => WARNINGS[warning.kind](warning))]);
  showTiles(status);
  showCharts(status);
  showTables(status);
  say("seen", status.epochs_seen >= status.epochs_closed
    ? `Peer ${status.peer.slice(0, 8)} has seen every one of the run's ${count(status.epochs_closed, "epoch")}.`
    : `Peer ${status.peer.slice(0, 8)} has seen ${number(status.epochs_seen)} of the run's ${count(status.epochs_closed, "epoch")}. ` +
      "The charts and the ranking cover only those; shaded stretches are epochs that it missed.");
}

async function refresh() {
  const response = await fetch("status.json", { signal: AbortSignal.timeout(10 * REFRESH_MS) }).catch(() => null);
  const status = response?.ok ? await response.json().catch(() => null) : null;
  setTimeout(refresh, REFRESH_MS);
  if (status) return show(status);
  showPhase("No answer", false);
  showNotices(["The program that serves this page does not answer, so nothing below is up to date."]);
}

refresh();

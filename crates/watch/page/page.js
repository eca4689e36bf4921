// Fetches the peer's status and fills in the page. Names are other people's, so all text goes in as text, never as markup.

import { drawChart, label, stretches } from "./chart.js";
import { byId, count, drawLosses, element, fillTable, number, say, showLegend } from "./parts.js";

const REFRESH_MS = 1000;
const PHASES = {
  searching: "looking for the swarm",
  catching_up: "catching up",
  waiting: "waiting",
  guest: "waiting for a seat",
  training: "training",
  helping: "helping",
  averaging: "averaging",
  paused: "paused by the organiser",
  ended: "at the end of the run",
  leaving: "leaving",
  stopped: "not running",
  not_answering: "not answering (it may be paused)",
};
const isLive = (phase) => !["stopped", "not_answering"].includes(phase);
// From the bottom of the chart up.
const STAGES = [
  { key: "updating_s", name: "fetching and applying the update", tone: "tone-1" },
  { key: "gathering_s", name: "gathering samples", tone: "tone-0" },
  { key: "closing_s", name: "summing and sealing", tone: "tone-3" },
  { key: "waiting_s", name: "waiting for a round or trainers", tone: "tone-2" },
];
const DROP_REASONS = {
  not_finite: "the gradient or the loss was NaN or infinite",
  too_large: "the gradient was over the run's gradient_limit",
  no_gradient: "there was no gradient",
  scaler: "the GradScaler overflowed, or may not have unscaled",
  parameters_changed: "the loop had changed the parameters",
  rows_unknown: "the sampler could not tell the rows",
  mixed_losses: "its loss added parts with different counts",
  interrupted: "an error or an interrupt cut a step short",
  repeated: "the rows or the gradient were repeated",
  missed_epoch: "the epoch closed first, or left the contribution out",
};

const percent = (part, whole) => `${((100 * part) / (whole || 1)).toFixed(1)}%`;
const sum = (values) => values.reduce((total, value) => total + value, 0);
const sentence = (...parts) => parts.filter(Boolean).join(", ");

function seconds(value) {
  const [unit, size] = [["days", 86400], ["h", 3600], ["min", 60]].find(([, size]) => value >= 2 * size) ?? ["s", 1];
  return `${(value / size).toFixed(value < 10 ? 1 : 0)} ${unit}`;
}

function bytes(value) {
  const power = Math.min(5, Math.floor(Math.log10(Math.max(value, 1)) / 3));
  return `${(value / 1000 ** power).toFixed(power ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB", "PB"][power]}`;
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
  say("left", status.time_left_s === null ? "–" : seconds(status.time_left_s));
  say("left-note", !running ? "" : status.epochs_left === null ? "the run has no last epoch" : `${count(status.epochs_left, "epoch")} to go`);
  say("peers", running ? number(status.peers_online) : "–");
  say("peers-note", !running ? "" : status.dialable_at ? `they can dial you at ${status.dialable_at}` : "they cannot dial you");
  say("own", number(status.samples_counted));
  say("own-note", running && !status.trains ? "this peer helps without training" : `${percent(status.samples_counted, status.samples_seen)} of all that it has seen`);
  const drops = Object.entries(status.drop_reasons).map(([reason, batches]) => `${number(batches)} as ${DROP_REASONS[reason]}`);
  say("dropped", drops.length ? `Batches dropped: ${drops.join("; ")}` : "");
  say("traffic", bytes(traffic.month_bytes));
  say("traffic-note", sentence(
    traffic.max_monthly_bytes !== null && `capped at ${bytes(traffic.max_monthly_bytes)}`,
    traffic.affordable_hours_a_day != null && `enough for ${Number(traffic.affordable_hours_a_day.toPrecision(2))} hours a day`,
    traffic.expected_monthly_bytes !== null && `${bytes(traffic.expected_monthly_bytes)} a month at this pace`,
  ));
}

function showCharts({ history, measures, held_out }) {
  const log = byId("log").checked;
  const draw = (id, series, options) => drawChart(byId(id), history, series, { empty: history.length ? "None reported" : "No epoch yet", ...options });
  const of = (value) => ({ lines: stretches(history, (record) => value({ ...record, ...measures[record.epoch] })) });
  const short = (value) => label(value, 3);

  drawLosses(history, held_out, log);
  draw("rate-chart", [of((epoch) => epoch.learning_rate)], { format: short, fromZero: true });
  draw("norm-chart", [of((epoch) => epoch.gradient_norm)], { format: short, log });
  draw("peers-chart", [of((epoch) => epoch.peers)], { format: (peers) => number(peers), fromZero: true, leastStep: 1 });

  // Each stage's area reaches down to zero, and those below it are painted over it.
  const took = (time, stages) => sum(stages.map(({ key }) => time?.[key]));
  const stacked = STAGES.map(({ tone }, index) => ({ tone, ...of(({ time }) => took(time, STAGES.slice(0, index + 1))) }));
  draw("time-chart", stacked.reverse(), { format: (_, epoch) => seconds(took(measures[epoch].time, STAGES)), fromZero: true });
  const times = Object.values(measures).map(({ time }) => time).filter(Boolean);
  const total = (stages) => sum(times.map((time) => took(time, stages)));
  showLegend("time-legend", STAGES.map((stage) => ({ ...stage, note: times.length ? percent(total([stage]), total(STAGES)) : "" })));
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
    element("td", "number", index ? "for a rollback" : count(saved.holders, "peer")),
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
  showNotices([...stopped, ...waiting, ...status.warning_texts.map((text) => `${text[0].toUpperCase()}${text.slice(1)}.`)]);
  showTiles(status);
  showCharts(status);
  byId("log").onchange = () => showCharts(status);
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

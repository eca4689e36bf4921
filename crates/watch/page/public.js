// Fills in the public page from the figures that it carries. src/public.rs says which those are.

import { drawChart, label, stretches } from "./chart.js";
import { byId, count, drawLosses, element, fillTable, number, say } from "./parts.js";

const run = JSON.parse(byId("data").textContent);
const { volunteers, summary, tokens_per_row } = run.credits;
const [unit, perSample] = tokens_per_row ? ["Tokens", tokens_per_row] : ["Samples", 1];
const total = (run.samples.at(-1)?.[1] ?? 0) * perSample;
const losses = run.history.filter((record) => record.loss !== null);

document.title = run.name;
say("run", run.name);
say("amount-name", `${unit} trained on`);
say("amount", label(total, total < 1e5 ? 5 : 3));
say("amount-note", tokens_per_row ? `in rows of ${number(tokens_per_row)}` : "");
say("loss", losses.at(-1)?.loss.toFixed(3) ?? "–");
say("loss-note", losses.length ? `${losses[0].loss.toFixed(3)} at epoch ${number(losses[0].epoch)}` : "none reported yet");
say("epoch", number(run.epoch));
say("epoch-note", run.saved === null ? "no checkpoint is saved yet" : `saved up to ${number(run.saved)}`);
say("volunteers", number(volunteers.length));
say("volunteers-note", `with ${count(volunteers.reduce((machines, one) => machines + one.machines, 0), "machine")}`);
say("amount-column", unit);
say("amount-chart-name", `${unit} so far`);
fillTable("contributors", volunteers.map(({ name, samples, share }, index) => element("tr", "",
  element("td", "faint", String(index + 1)),
  Object.assign(element("td", "name", element("bdi", "", name)), { title: name }),
  element("td", "number", number(samples * perSample)),
  element("td", "number", share),
)), "Nobody yet.");
say("seen", `${summary} An epoch is one step of the model. Run ${run.id.slice(0, 8)}, as of ${new Date(1000 * run.written_at_s).toUTCString()}.`);

function drawAll() {
  const draw = (id, lines, options) => drawChart(byId(id), run.history, [{ lines }], { empty: "No epoch yet", format: (value) => label(value, 3), fromZero: true, ...options });
  drawLosses(run.history, run.held_out, byId("log").checked);
  draw("amount-chart", [run.samples.map(([epoch, samples]) => [epoch, samples * perSample])]);
  draw("rate-chart", stretches(run.history, (record) => record.rate));
  draw("peers-chart", stretches(run.history, (record) => record.peers), { format: (peers) => number(peers), leastStep: 1 });
}

byId("log").onchange = window.onresize = drawAll;
drawAll();

// What the dashboard and the public page both have. All text goes in as text, never as markup.

import { drawChart, stretches } from "./chart.js";

export const byId = (id) => document.getElementById(id);
export const say = (id, text) => { if (byId(id).textContent !== text) byId(id).textContent = text; };
export const number = (value) => value.toLocaleString("en");
export const count = (value, noun) => `${number(value)} ${noun}${value === 1 ? "" : "s"}`;

export function element(name, className, ...children) {
  const made = Object.assign(document.createElement(name), { className });
  made.append(...children);
  return made;
}

export function fillTable(id, rows, empty) {
  const nothing = element("tr", "", Object.assign(element("td", "faint empty", empty), { colSpan: 5 }));
  byId(id).tBodies[0].replaceChildren(...(rows.length ? rows : [nothing]));
}

export function showLegend(id, entries) {
  byId(id).replaceChildren(...entries.map(({ tone, name, note }) => element("li", tone, element("bdi", "", name), " ", element("span", "faint", note))));
}

export function drawLosses(history, held_out, log) {
  const evaluators = Object.entries(held_out).map(([name, points], index) => ({
    name, tone: `tone-${index + 1}`, dots: true, lines: stretches(points, (point) => point.loss),
    note: `held out: ${points.at(-1).loss.toFixed(4)} at epoch ${number(points.at(-1).epoch)}`,
  }));
  const series = [{ lines: stretches(history, (epoch) => epoch.loss) }, ...evaluators];
  drawChart(byId("loss-chart"), history, series, { empty: history.length ? "None reported" : "No epoch yet", format: (loss) => loss.toFixed(4), log });
  showLegend("loss-legend", [{ tone: "tone-0", name: "training", note: "" }, ...evaluators]);
}

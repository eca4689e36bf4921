// Draws one quantity against the epoch. Where this peer missed epochs, the line breaks and the stretch is shaded.

const MARGIN = { left: 44, right: 14, top: 8, bottom: 22 };

function shape(svg, name, attributes, text = "") {
  const element = document.createElementNS("http://www.w3.org/2000/svg", name);
  for (const [key, value] of Object.entries(attributes)) element.setAttribute(key, value);
  element.textContent = text;
  return svg.appendChild(element);
}

// A round step that cuts `span` into about so many parts.
function roundStep(span, parts) {
  const power = 10 ** Math.floor(Math.log10(span / parts));
  return [1, 2, 5, 10].map((factor) => factor * power).find((step) => span / step <= parts) ?? 10 * power;
}

function multiples(step, from, to) {
  const first = Math.ceil(from / step - 1e-9);
  return Array.from({ length: Math.floor(to / step + 1e-9) - first + 1 }, (_, index) => (first + index) * step);
}

const label = (value) => value.toLocaleString("en", { notation: value >= 1e5 ? "compact" : "standard", maximumSignificantDigits: 5 });

// Runs of [epoch, value] that no gap interrupts.
function stretches(history, value) {
  const all = [[]];
  for (const record of history) {
    if (record.after_gap) all.push([]);
    if (value(record) !== null) all.at(-1).push([record.epoch, value(record)]);
  }
  return all.filter((stretch) => stretch.length > 0);
}

export function drawChart(svg, history, { value, format, empty, fromZero = false, leastStep = 0 }) {
  const { width, height } = svg.getBoundingClientRect();
  const readout = svg.parentElement.querySelector("output");
  const lines = stretches(history, value);
  const points = lines.flat();
  svg.replaceChildren();
  if (points.length === 0) {
    shape(svg, "text", { x: width / 2, y: height / 2, "text-anchor": "middle" }, empty);
    return;
  }

  const values = points.map((point) => point[1]);
  const [least, most] = [fromZero ? 0 : Math.min(...values), Math.max(...values)];
  const step = Math.max(leastStep, roundStep(most - least || Math.abs(most) || 1, height / 34));
  const [low, high] = [Math.floor(least / step) * step, (Math.floor(most / step) + 1) * step];
  const [first, last] = [history[0].epoch, Math.max(history.at(-1).epoch, history[0].epoch + 1)];
  const [right, bottom] = [width - MARGIN.right, height - MARGIN.bottom];
  const x = (epoch) => MARGIN.left + ((epoch - first) / (last - first)) * (right - MARGIN.left);
  const y = (amount) => bottom - ((amount - low) / (high - low)) * (bottom - MARGIN.top);

  for (const tick of multiples(step, low, high)) {
    shape(svg, "line", { class: "grid", x1: MARGIN.left, x2: right, y1: y(tick), y2: y(tick) });
    shape(svg, "text", { x: MARGIN.left - 8, y: y(tick) + 4, "text-anchor": "end" }, label(tick || 0));
  }
  for (const tick of multiples(Math.max(1, roundStep(last - first, width / 50)), first, last)) {
    shape(svg, "text", { x: x(tick), y: height - 4, "text-anchor": "middle" }, label(tick));
  }
  history.forEach((record, index) => {
    if (!record.after_gap || index === 0) return;
    const from = x(history[index - 1].epoch);
    shape(svg, "rect", { class: "gap", x: from, y: MARGIN.top, width: x(record.epoch) - from, height: bottom - MARGIN.top });
  });
  for (const line of lines) {
    const path = "M" + line.map(([epoch, amount]) => `${x(epoch).toFixed(1)},${y(amount).toFixed(1)}`).join("L");
    if (fromZero) shape(svg, "path", { class: "area", d: `${path}V${bottom}H${x(line[0][0])}Z` });
    shape(svg, "path", { class: "line", d: `${path}h0` });
  }

  const dot = shape(svg, "circle", { r: 4 });
  const point = ([epoch, amount]) => {
    dot.setAttribute("cx", x(epoch));
    dot.setAttribute("cy", y(amount));
    readout.textContent = `epoch ${epoch.toLocaleString("en")}: ${format(amount)}`;
  };
  // The pointer's place outlives a redrawing.
  const follow = () => {
    const away = ([epoch]) => Math.abs(x(epoch) - (svg.pointerX ?? Infinity));
    point(points.reduce((nearest, next) => (away(next) <= away(nearest) ? next : nearest)));
  };
  svg.onpointermove = (event) => { svg.pointerX = event.clientX - svg.getBoundingClientRect().left; follow(); };
  svg.onpointerleave = () => { svg.pointerX = null; follow(); };
  follow();
}

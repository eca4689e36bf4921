// Draws quantities against the epoch. Where this peer missed epochs, its own lines break and the stretch is shaded.

const MARGIN = { left: 52, right: 14, top: 8, bottom: 22 };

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

export function label(value, digits = 5) {
  const size = Math.abs(value);
  const notation = size >= 1e15 || (size > 0 && size < 1e-3) ? "scientific" : size >= 1e5 ? "compact" : "standard";
  return value.toLocaleString("en", { notation, maximumSignificantDigits: digits }).replace("E", "e");
}

// An axis has its ticks, and gives a value's place on it, from 0 to 1.
function linearAxis(least, most, parts, leastStep) {
  const step = Math.max(leastStep, roundStep(most - least || Math.abs(most) || 1, parts));
  const [low, high] = [Math.floor(least / step) * step, (Math.floor(most / step) + 1) * step];
  return { ticks: multiples(step, low, high), place: (value) => (value - low) / (high - low) };
}

function logAxis(least, most, parts) {
  const [low, high] = [Math.log10(least) - 0.02, Math.log10(most) + 0.02];
  const span = high - low;
  const powers = multiples(Math.ceil(span / parts), Math.floor(low), high).map((power) => 10 ** power);
  const factors = 3 * span <= parts ? [1, 2, 5] : [1];
  const round = span < 1 ? linearAxis(least, most, parts, 0).ticks : powers.flatMap((power) => factors.map((factor) => factor * power));
  const place = (value) => (Math.log10(value) - low) / span;
  return { ticks: round.filter((tick) => place(tick) >= 0 && place(tick) <= 1), place };
}

// Runs of [epoch, value] that no gap interrupts.
export function stretches(history, value) {
  const all = [[]];
  for (const record of history) {
    if (record.after_gap) all.push([]);
    if (Number.isFinite(value(record))) all.at(-1).push([record.epoch, value(record)]);
  }
  return all;
}

// Each of `series` has its `lines`, which are stretches. It may have a `name`, a `tone`, and `dots` on its points.
export function drawChart(svg, history, series, { format, empty, fromZero = false, leastStep = 0, log = false }) {
  const { width, height } = svg.getBoundingClientRect();
  const readout = svg.parentElement.querySelector("output");
  const drawable = (lines) => lines.map((line) => line.filter(([, amount]) => !log || amount > 0)).filter((line) => line.length);
  const shown = series.map((one) => ({ ...one, lines: drawable(one.lines) }));
  const points = shown.flatMap((one) => one.lines.flat().map(([epoch, amount]) => ({ ...one, epoch, amount })));
  svg.replaceChildren();
  if (points.length === 0) {
    shape(svg, "text", { x: width / 2, y: height / 2, "text-anchor": "middle" }, empty);
    readout.textContent = "";
    return;
  }

  const values = points.map((point) => point.amount);
  const [least, most] = [fromZero && !log ? 0 : Math.min(...values), Math.max(...values)];
  const axis = log ? logAxis(least, most, height / 34) : linearAxis(least, most, height / 34, leastStep);
  const epochs = [...history, ...points].map(({ epoch }) => epoch);
  const first = Math.min(...epochs);
  const last = Math.max(first + 1, ...epochs);
  const [right, bottom] = [width - MARGIN.right, height - MARGIN.bottom];
  const x = (epoch) => MARGIN.left + ((epoch - first) / (last - first)) * (right - MARGIN.left);
  const y = (amount) => bottom - axis.place(amount) * (bottom - MARGIN.top);

  for (const tick of axis.ticks) {
    shape(svg, "line", { class: "grid", x1: MARGIN.left, x2: right, y1: y(tick), y2: y(tick) });
    shape(svg, "text", { class: "tick", x: MARGIN.left - 8, y: y(tick) + 4, "text-anchor": "end" }, label(tick || 0));
  }
  for (const tick of multiples(Math.max(1, roundStep(last - first, width / 50)), first, last)) {
    shape(svg, "text", { x: x(tick), y: height - 4, "text-anchor": "middle" }, label(tick || 0));
  }
  history.forEach((record, index) => {
    if (!record.after_gap || index === 0) return;
    const from = x(history[index - 1].epoch);
    shape(svg, "rect", { class: "gap", x: from, y: MARGIN.top, width: x(record.epoch) - from, height: bottom - MARGIN.top });
  });
  for (const { lines, tone = "", dots } of shown) {
    for (const line of lines) {
      const places = line.map(([epoch, amount]) => `${x(epoch).toFixed(1)},${y(amount).toFixed(1)}`);
      if (fromZero) shape(svg, "path", { class: `area ${tone}`, d: `M${places.join("L")}V${bottom}H${x(line[0][0])}Z` });
      shape(svg, "path", { class: `line ${tone}`, d: `M${places.join("L")}h0` });
      if (dots) shape(svg, "path", { class: `dots ${tone}`, d: `M${places.join("h0M")}h0` });
    }
  }

  const dot = shape(svg, "circle", { r: 4 });
  const point = ({ epoch, amount, name, tone = "" }) => {
    for (const [key, value] of Object.entries({ class: tone, cx: x(epoch), cy: y(amount) })) dot.setAttribute(key, value);
    readout.textContent = `epoch ${epoch.toLocaleString("en")}: ${format(amount, epoch)}${name ? `, ${name}` : ""}`;
  };
  // The pointer's place outlives a redrawing.
  const follow = () => {
    const away = ({ epoch, amount }) => (svg.pointer ? Math.hypot(x(epoch) - svg.pointer.x, y(amount) - svg.pointer.y) : -epoch);
    point(points.reduce((nearest, next) => (away(next) < away(nearest) ? next : nearest)));
  };
  svg.onpointermove = (event) => {
    const { left, top } = svg.getBoundingClientRect();
    svg.pointer = { x: event.clientX - left, y: event.clientY - top };
    follow();
  };
  svg.onpointerleave = () => { svg.pointer = null; follow(); };
  follow();
}

// The plots: one figure each over the chosen time, with a line and a band of phases for each data center.

import { PAGE_LIMIT_MS } from "./datacenter.js";
import { element, svg } from "./dom.js";

const HEIGHT = 150;
const LEFT = 34;
const TOP = 8;
const BAND = 13;
const BOTTOM = HEIGHT - 20 - 2 * (BAND + 2);
const LEAST_SPAN_MS = 120_000;
const LETTER_WIDTH = 6;
const PHASES_OF_WORK = ["backfill", "verify", "cutover", "rollback"];

/** A latency of 0 stands for a step without requests. Gateways tell none apart above the ceiling. */
const latency = (field) => ({ unit: " ms", ceiling: 900, value: (sample) => sample[field] || null });
const failures = (kind) => (sample) => (sample[kind] ? (100 * sample[`failed_${kind}`]) / sample[kind] : null);

const PLOTS = [
  { id: "pages", title: "Page p99", ...latency("page_p99_ms"), leastTop: 40, limit: PAGE_LIMIT_MS },
  { id: "acks", title: "Write ack p99", ...latency("ack_p99_ms"), leastTop: 10 },
  { id: "lag", title: "Store lag", unit: " ms", value: (sample) => (sample.phase === "no status" ? null : sample.lag_ms), leastTop: 100 },
  { id: "reads", title: "Failed reads", unit: "%", value: failures("reads"), leastTop: 1 },
  { id: "writes", title: "Failed writes", unit: "%", value: failures("writes"), leastTop: 1 },
];

/** Draws at the size on the screen, so that the labels keep theirs. Without `seconds` it shows the whole move. */
export function renderPlots(container, dcs, seconds) {
  const now = Date.now();
  const from = Math.min(now - LEAST_SPAN_MS, ...dcs.map((dc) => dc.history.samples[0]?.at ?? now));
  const isOfMove = !seconds;
  const wantedFrom = now - 1000 * seconds;
  PLOTS.forEach((plot, i) => {
    const figure = container.children[i] ?? container.appendChild(element("figure", plot.id));
    figure.replaceChildren(...draw(plot, dcs, { from, wantedFrom, now, isOfMove, width: Math.max(figure.clientWidth, 200) }));
  });
}

function draw({ title, unit, value, leastTop, limit, ceiling }, dcs, { from, wantedFrom, now, width, isOfMove }) {
  const series = dcs.map((dc) => dc.history.samples.filter((sample) => value(sample) !== null));
  const top = roundUp(Math.max(leastTop, ...series.flat().map(value)));
  const right = width - 4;
  const x = (at) => right - ((right - LEFT) * (now - Math.min(at, now))) / (now - from);
  const y = (amount) => BOTTOM - ((BOTTOM - TOP) * amount) / top;
  const across = (amount, attributes) => svg("line", { x1: LEFT, x2: right, y1: y(amount), y2: y(amount), ...attributes });
  const shown = (sample) =>
    value(sample) >= ceiling ? `over ${ceiling}${unit}` : `${Number(value(sample).toPrecision(3))}${unit}`;

  const parts = dcs.map((dc, i) => {
    const { stepMs } = dc.history;
    const samples = series[i];
    const candidates = samples.slice(isOfMove ? Math.max(0, samples.findIndex((sample) => sample.phase !== "idle")) : 0);
    const knownFrom = dc.history.samples[0]?.at;
    // Each side's history of the move begins with its own move, so only one that begins in mid-move is short.
    const firstPhase = dc.history.samples.find((sample) => sample.phase !== "no status")?.phase;
    const isShort = isOfMove ? PHASES_OF_WORK.includes(firstPhase) : knownFrom > wantedFrom + 2 * stepMs + 4000;
    const shortText = isShort ? `; its gateway knows nothing before ${clock(knownFrom)}` : "";
    const worst = candidates.reduce((a, b) => (value(b) > value(a) ? b : a), candidates[0]);
    const isCurrent = now - samples.at(-1)?.at < 2 * stepMs + 4000;
    const steps = samples.map((sample, n) => {
      const isJoined = n > 0 && sample.at - samples[n - 1].at < stepMs + 2000;
      return `${isJoined ? "L" : "M"}${x(sample.at).toFixed(1)} ${y(value(sample)).toFixed(1)}h0`;
    });
    const hasWorst = worst && value(worst) > 0;
    const worstText = hasWorst ? `, worst ${shown(worst)} at ${clock(worst.at)} (${worst.phase})` : "";
    return {
      legend: element(
        "span",
        dc.name,
        `${dc.name} ${isCurrent ? shown(samples.at(-1)) : "no data"}`,
        element("span", hasWorst && value(worst) > limit ? "bad" : "muted", worstText),
        element("span", "muted", shortText),
      ),
      shapes: [
        ...phaseBand(dc, x, BOTTOM + 4 + i * (BAND + 2)),
        svg("path", { class: dc.name, d: steps.join("") }),
        ...(hasWorst ? [svg("circle", { class: dc.name, cx: x(worst.at), cy: y(value(worst)), r: 3.5 })] : []),
      ],
    };
  });
  return [
    element("figcaption", "", element("b", "", title), element("div", "legend", ...parts.map((part) => part.legend))),
    svg(
      "svg",
      { viewBox: `0 0 ${width} ${HEIGHT}`, height: HEIGHT, role: "img", "aria-label": title },
      ...[0, top / 2, top].flatMap((amount) => [across(amount), label(LEFT - 5, y(amount) + 3, "end", amount)]),
      ...parts.flatMap((part) => part.shapes),
      ...(limit ? [across(limit, { class: "limit" }), label(LEFT + 4, y(limit) - 4, "start", `limit ${limit}${unit}`, "limit")] : []),
      label(LEFT, HEIGHT - 4, "start", now - from > 86_400_000 ? new Date(from).toISOString().slice(0, 10) : `${clock(from)} UTC`),
      label(right, HEIGHT - 4, "end", "now"),
    ),
  ];
}

/** A named bar for each phase, and a line up through the plot where it began. */
function phaseBand(dc, x, y) {
  const bars = phases(dc.history).flatMap(({ phase, from, to }, i) => {
    const width = Math.max(1, x(to) - x(from));
    const tip = svg("title", {}, `${dc.name}: ${phase} from ${clock(from)}`);
    return [
      ...(i > 0 ? [svg("line", { x1: x(from), x2: x(from), y1: TOP, y2: y })] : []),
      svg("rect", { class: `phase-${phase.replace(" ", "-")}`, x: x(from), y, width, height: BAND }, tip),
      ...(width > LETTER_WIDTH * phase.length + 4 ? [label(x(from) + 3, y + 10, "start", phase, "phase")] : []),
    ];
  });
  return [label(LEFT - 5, y + 10, "end", dc.name, dc.name), ...bars];
}

function phases({ stepMs, samples }) {
  const spans = [];
  for (const { at, phase } of samples) {
    const heardUntil = spans.at(-1)?.to;
    if (at - heardUntil > 2000) spans.push({ phase: "no status", from: heardUntil, to: at });
    if (spans.at(-1)?.phase === phase) spans.at(-1).to = at + stepMs;
    else spans.push({ phase, from: at, to: at + stepMs });
  }
  return spans;
}

const label = (x, y, anchor, text, className = "") =>
  svg("text", { x, y, "text-anchor": anchor, class: className }, `${text}`);

const clock = (at) => new Date(at).toISOString().slice(11, 19);

function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 4, 6, 10].find((step) => step * power >= value);
}

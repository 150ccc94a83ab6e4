// One latency over the last two minutes, with a line for each data center.

import { HISTORY_MS, STALE_MS } from "./datacenter.js";
import { element, svg } from "./dom.js";

const WIDTH = 420;
const HEIGHT = 130;
const AREA = { left: 36, right: WIDTH - 4, top: 8, bottom: HEIGHT - 18 };
const LEAST_TOP_MS = 10;

export function plot(title, field, dcs) {
  const now = performance.now();
  // A latency of 0 stands for a period without requests.
  const series = dcs.map((dc) =>
    dc.history.filter((sample) => now - sample.at < HISTORY_MS && (sample[field] > 0 || field === "lag_ms")),
  );
  const top = roundUp(Math.max(LEAST_TOP_MS, ...series.flat().map((sample) => sample[field])));
  const x = (at) => AREA.right - ((AREA.right - AREA.left) * (now - at)) / HISTORY_MS;
  const y = (value) => AREA.bottom - ((AREA.bottom - AREA.top) * value) / top;
  const line = (samples) =>
    samples.map((sample, i) => {
      const joined = i > 0 && sample.at - samples[i - 1].at < STALE_MS;
      return `${joined ? "L" : "M"}${x(sample.at).toFixed(1)} ${y(sample[field]).toFixed(1)}h0`;
    });
  const latest = (samples) =>
    now - samples.at(-1)?.at < STALE_MS ? `${Number(samples.at(-1)[field].toFixed(1))} ms` : "no data";

  const legend = dcs.map((dc, i) => element("span", dc.name, `${dc.name} ${latest(series[i])}`));
  return element(
    "div",
    "card",
    element("div", "title", element("h3", "", title), element("div", "legend", ...legend)),
    svg(
      "svg",
      { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": title },
      ...[0, top / 2, top].flatMap((value) => [
        svg("line", { x1: AREA.left, x2: AREA.right, y1: y(value), y2: y(value) }),
        label(AREA.left - 6, y(value) + 3, "end", value),
      ]),
      label(AREA.left, HEIGHT - 3, "start", "2 min ago"),
      label(AREA.right, HEIGHT - 3, "end", "now"),
      ...dcs.map((dc, i) => svg("path", { class: dc.name, d: line(series[i]).join("") })),
    ),
  );
}

const label = (x, y, anchor, text) => svg("text", { x, y, "text-anchor": anchor }, `${text}`);

function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 4, 6, 10].find((step) => step * power >= value);
}

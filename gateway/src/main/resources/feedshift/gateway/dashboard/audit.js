// The audit trail of both data centers, newest first, a page at a time.

import { call } from "./api.js";
import { byId, element, ranges } from "./dom.js";

const PAGE = 20;

export class AuditTrail {
  #dcs;
  #rows = PAGE;
  /** By data center: what has been read of its trail, newest first, and whether that is all of it. */
  #read = new Map();
  #shown = "";

  constructor(dcs) {
    this.#dcs = dcs;
    byId("older").addEventListener("click", () => this.#showOlder());
  }

  render() {
    const entries = this.#dcs.flatMap((dc) => this.#entriesOf(dc).map((entry) => ({ ...entry, dc: dc.name })));
    const shown = entries.sort((a, b) => b.time - a.time).slice(0, this.#rows);
    byId("older").hidden = entries.length <= this.#rows && !this.#dcs.some((dc) => this.#mayHaveMore(dc));
    // Rows are left alone while they are the same, so that text can be selected.
    const key = JSON.stringify(shown);
    if (key !== this.#shown) byId("audit").replaceChildren(...shown.map(row));
    this.#shown = key;
  }

  /** The status has the latest commands, and older ones are those that have been read. */
  #entriesOf(dc) {
    const latest = dc.status?.audit.toReversed() ?? [];
    const read = this.#read.get(dc.name)?.entries ?? [];
    const overlap = read.findIndex((entry) => entry.time === latest.at(-1)?.time);
    if (overlap < 0) return latest;
    return [...latest.filter((entry) => entry.time !== latest.at(-1).time), ...read.slice(overlap)];
  }

  #mayHaveMore(dc) {
    return dc.status?.audit.length >= PAGE && !this.#read.get(dc.name)?.isWhole;
  }

  async #showOlder() {
    this.#rows += PAGE;
    await Promise.allSettled(this.#dcs.filter((dc) => !dc.isStale).map((dc) => this.#readAgain(dc)));
    this.render();
  }

  async #readAgain(dc) {
    const entries = [];
    let before = "";
    do {
      const page = await call("audit", { dc: dc.name, limit: 200, before });
      entries.push(...page.entries);
      before = page.next;
    } while (before && entries.length < this.#rows);
    this.#read.set(dc.name, { entries, isWhole: !before });
  }
}

function row({ time, dc, action, flags, shards, token, origin }) {
  const cell = (text, className = "") => element("td", className, text);
  const when = `${new Date(time).toISOString().slice(0, 19).replace("T", " ")} UTC`;
  const isLimit = action === "limit";
  const changed = shards.length > 0 || isLimit ? cell(isLimit ? "all" : ranges(shards)) : cell("did nothing", "warn");
  const off = ["cutover", "throttle"].filter((flag) => flags?.[flag] === false).map((flag) => `--no-${flag}`);
  const command = isLimit ? `limit ${flags.percent}%` : [action, ...off, ...(flags?.trust_list ? ["--trust-list"] : [])].join(" ");
  return element("tr", "", cell(when), cell(dc, dc), cell(command), changed, cell(token || "unnamed"), cell(origin, "muted"));
}

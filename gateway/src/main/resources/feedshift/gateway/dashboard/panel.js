// One data center's card: progress, shards, throttle and nodes.

import { isHeldByPause } from "./datacenter.js";
import { byId, bytes, count, duration, element, percent, ranges } from "./dom.js";
import { wayBackFromAbandon } from "./findings.js";

const STATES = ["idle", "backfilling", "verifying", "ready", "moved", "finished", "rolling_back", "failed"];
const MOST_LABELLED_SHARDS = 64;

const words = (state) => state.replace("_", " ");
const isReplaying = (shard) => shard.state === "backfilling" || shard.state === "rolling_back";

export class Panel {
  #dc;
  #selection;
  #parts = {};
  #nodesShown = null;

  constructor(dc, selection) {
    this.#dc = dc;
    this.#selection = selection;
    this.root = byId("panel").content.firstElementChild.cloneNode(true);
    this.root.id = dc.name;
    this.root.classList.add(dc.name);
    this.root.querySelectorAll("[data-part]").forEach((part) => (this.#parts[part.dataset.part] = part));
    this.#write({ name: dc.name });
    this.#parts.shards.addEventListener("keydown", moveFocus);
    this.#parts.shards.addEventListener("focusin", keepOneTabStop);
  }

  render() {
    const dc = this.#dc;
    this.root.classList.toggle("stale", dc.isStale);
    this.root.querySelector(".live").hidden = !dc.status || dc.isAbandoned;
    this.#write({ alert: dc.isAbandoned ? wayBackFromAbandon(dc) : dc.isStale ? staleWarning(dc) : "" });
    this.#parts.serving.hidden = dc.isAbandoned;
    if (dc.status) {
      this.#renderProgress();
      this.#renderShards(dc.status.shards);
      this.#renderFigures(dc.status);
      this.#renderNodes(dc.nodes);
    }
  }

  #write(texts) {
    for (const [name, text] of Object.entries(texts)) {
      if (this.#parts[name].textContent !== text) this.#parts[name].textContent = text;
    }
  }

  #renderProgress() {
    const { work, status } = this.#dc;
    const onRows = status.shards.filter((shard) => shard.serving === "row").length;
    this.#write({
      serving: this.#dc.say(`${onRows} of ${status.shards.length} shards on the row store`),
      percent: work.progress === null ? "" : percent(work.progress),
      activity: this.#dc.say(work.activity),
      timeLeft: status.seconds_left ? `about ${duration(status.seconds_left)} left` : "",
    });
    this.#parts.progress.style.width = percent(work.progress ?? 0);
  }

  #renderShards(shards) {
    const grid = this.#parts.shards;
    grid.classList.toggle("many", shards.length > MOST_LABELLED_SHARDS);
    // Tiles are kept, so that a refresh takes neither the focus nor a click away.
    shards.forEach((shard, i) => this.#paint(grid.children[i] ?? grid.appendChild(this.#newTile(i)), shard));
    while (grid.children.length > shards.length) grid.lastChild.remove();
    if (!grid.querySelector('[tabindex="0"]')) grid.firstChild.tabIndex = 0;
    this.#parts.legend.replaceChildren(
      ...STATES.map((state) => {
        const many = shards.filter((shard) => shard.state === state).length;
        return element("span", many ? state : `${state} none`, `${many || ""} ${words(state)}`.trim());
      }),
    );
    const byDetail = Map.groupBy(shards.filter((shard) => shard.detail), (shard) => shard.detail);
    this.#parts.details.replaceChildren(
      ...[...byDetail].map(([detail, alike]) =>
        element("li", alike[0].state === "failed" ? "bad" : "", `${ranges(alike.map((s) => s.shard))}: ${detail}`),
      ),
    );
  }

  #newTile(number) {
    const tile = element("button", "", `${number}`, element("small", ""));
    tile.tabIndex = -1;
    tile.addEventListener("click", () => this.#selection.toggle(this.#dc.name, number));
    return tile;
  }

  #paint(tile, shard) {
    const dc = this.#dc;
    const isAtRisk = dc.servingCopies(shard) === 0 || dc.isDownToOneCopy(shard) || shard.mismatch;
    tile.className = `shard ${shard.state}${isHeldByPause(shard) ? " paused" : ""}${isAtRisk ? " at-risk" : ""}`;
    tile.style.setProperty("--filled", percent(shard.progress));
    tile.setAttribute("aria-pressed", this.#selection.has(this.#dc.name, shard.shard));
    tile.lastChild.textContent = caption(shard, dc);
    tile.title = [
      `Shard ${shard.shard}: ${words(shard.state)}`,
      this.#dc.say(`Served by the ${shard.serving} store, epoch ${shard.epoch}`),
      `Live copies${dc.status.reshard ? " in the new row store" : ""}: ${shard.live.join(", ") || "none"}`,
      ...(dc.status.reshard ? [`Live copies of the source store's worst shard: ${dc.liveCopies(shard, "list")}`] : []),
      shard.detail,
    ].join("\n").trim();
    tile.ariaLabel = tile.title;
  }

  #renderFigures({ pace, pace_held_by, limit_percent, visible_events, shards }) {
    const isWorking = shards.some((shard) => !isHeldByPause(shard) && (isReplaying(shard) || shard.state === "verifying"));
    const isThrottled = isWorking || pace_held_by !== "";
    this.#write({
      pace: isThrottled ? `${percent(pace)} pace` : "no backfill",
      heldBy: pace_held_by ? `held by ${pace_held_by}` : "",
      limit: limit_percent < 100 ? `limit ${limit_percent}%` : "no limit",
      events: count(visible_events),
      entries: count(shards.reduce((sum, shard) => sum + shard.entries, 0)),
    });
    this.#parts.paceBar.style.width = percent(isThrottled ? pace : 0);
    this.#parts.paceBar.classList.toggle("held", pace_held_by !== "");
  }

  #renderNodes(nodes) {
    if (nodes === this.#nodesShown) return;
    this.#nodesShown = nodes;
    const releases = [...new Set(nodes.map((node) => node.release).filter(Boolean))].sort().join(" and ");
    const ready = `Nodes: ${nodes.filter((node) => node.ready).length} of ${nodes.length} ready`;
    this.#write({ health: releases ? `${ready}, on release ${releases}` : ready });
    const troubledFirst = nodes.toSorted((a, b) => a.ready - b.ready);
    this.#parts.nodes.replaceChildren(...troubledFirst.map(nodeChip));
  }
}

function caption(shard, dc) {
  if (dc.servingCopies(shard) === 0) return "no copy";
  if (shard.mismatch) return "differs";
  if (dc.isDownToOneCopy(shard)) return "one copy";
  if (isHeldByPause(shard)) return "paused";
  if (isReplaying(shard)) return percent(shard.progress);
  return (shard.state === "ready" && { ready: "held", stopped: "stopped" }[shard.goal]) || shard.state;
}

/** The tiles are one stop for the Tab key, since there may be thousands. */
function keepOneTabStop({ currentTarget: grid, target: tile }) {
  grid.querySelector('[tabindex="0"]').tabIndex = -1;
  tile.tabIndex = 0;
}

function moveFocus(event) {
  const tiles = [...event.currentTarget.children];
  const at = tiles.indexOf(event.target);
  const columns = tiles.filter((tile) => tile.offsetTop === tiles[0].offsetTop).length;
  const steps = { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -columns, ArrowDown: columns, Home: -at, End: tiles.length - 1 - at };
  if (event.key in steps) {
    event.preventDefault();
    tiles[at + steps[event.key]]?.focus();
  }
}

function nodeChip(node) {
  const [health, note] = healthOf(node);
  const chip = element("div", `node ${health}`, element("b", "", node.name), element("small", "", note));
  chip.title = `${node.roles.join(", ")}; ${bytes(node.disk_bytes)} on disk; release ${node.release || "unknown"}`;
  return chip;
}

function healthOf(node) {
  if (!node.up) return node.isNeeded ? ["down", "does not answer"] : ["idle", "stopped, and holds nothing"];
  if (!node.ready) return ["waiting", "not ready"];
  const cpu = node.busyCores === null ? "" : `${node.busyCores.toFixed(2)} cores, `;
  return ["healthy", cpu + bytes(node.resident_bytes)];
}

function staleWarning(dc) {
  const start = dc.nodes.some((node) => !node.up && node.isNeeded) ? " Start the nodes that are down." : "";
  const elsewhere = dc.isPageCutOff ? " Open this page on another gateway." : " To steer it, open this page on a gateway that can reach it.";
  const advice = dc.knowsNodes ? start : elsewhere;
  const shown = dc.status ? " Below is its last known state." : "";
  return `No news from ${dc.name} for ${duration(dc.silentMs / 1000)} (${dc.whySilent}).${shown}${advice}`;
}

// One data center's card: progress, shards, throttle and nodes.

import { byId, bytes, count, duration, element, percent, ranges } from "./dom.js";

const STATES = ["idle", "backfilling", "verifying", "ready", "moved", "finished", "rolling_back", "failed"];
const MOST_LABELLED_SHARDS = 64;

const words = (state) => state.replace("_", " ");
const isReplaying = (shard) => shard.state === "backfilling" || shard.state === "rolling_back";

export class Panel {
  #dc;
  #selection;
  #parts = {};

  constructor(dc, selection) {
    this.#dc = dc;
    this.#selection = selection;
    this.root = byId("panel").content.firstElementChild.cloneNode(true);
    this.root.id = dc.name;
    this.root.classList.add(dc.name);
    this.root.querySelectorAll("[data-part]").forEach((part) => (this.#parts[part.dataset.part] = part));
    this.#write({ name: dc.name });
  }

  render() {
    const dc = this.#dc;
    this.root.classList.toggle("stale", dc.isStale);
    this.root.querySelector(".live").hidden = !dc.status;
    this.#write({ alert: dc.isStale ? staleWarning(dc) : "" });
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
    const { work, secondsLeft, status } = this.#dc;
    const onRows = status.shards.filter((shard) => shard.serving === "row").length;
    const estimate = secondsLeft === null ? "estimating the time left" : `about ${duration(secondsLeft)} left`;
    this.#write({
      serving: `${onRows} of ${status.shards.length} shards on the row store`,
      percent: percent(work.progress),
      activity: work.activity,
      timeLeft: work.replaying ? estimate : "",
    });
    this.#parts.progress.style.width = percent(work.progress);
  }

  #renderShards(shards) {
    const grid = this.#parts.shards;
    grid.classList.toggle("many", shards.length > MOST_LABELLED_SHARDS);
    // Tiles are kept, so that a refresh takes neither the focus nor a click away.
    shards.forEach((shard, i) => this.#paint(grid.children[i] ?? grid.appendChild(this.#newTile(i)), shard));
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
    tile.addEventListener("click", () => this.#selection.toggle(this.#dc.name, number));
    return tile;
  }

  #paint(tile, shard) {
    const state = isReplaying(shard) ? percent(shard.progress) : shard.state;
    tile.className = `shard ${shard.state}${shard.paused ? " paused" : ""}`;
    tile.style.setProperty("--filled", percent(shard.progress));
    tile.setAttribute("aria-pressed", this.#selection.has(this.#dc.name, shard.shard));
    tile.lastChild.textContent = shard.paused ? "paused" : state;
    tile.title = [
      `Shard ${shard.shard}: ${words(shard.state)}`,
      `Served by the ${shard.serving} store, epoch ${shard.epoch}`,
      `Live copies: ${shard.live.join(", ") || "none"}`,
      shard.detail,
    ].join("\n").trim();
  }

  #renderFigures({ pace, pace_held_by, visible_events, shards }) {
    this.#write({
      pace: `${percent(pace)} pace`,
      heldBy: pace_held_by ? `held by ${pace_held_by}` : "nothing holds it",
      events: count(visible_events),
      entries: count(shards.reduce((sum, shard) => sum + shard.entries, 0)),
    });
    this.#parts.paceBar.style.width = percent(pace);
    this.#parts.paceBar.classList.toggle("held", pace_held_by !== "");
  }

  #renderNodes(nodes) {
    this.#write({ health: `Nodes: ${nodes.filter((node) => node.ready).length} of ${nodes.length} ready` });
    const troubledFirst = nodes.toSorted((a, b) => a.ready - b.ready);
    this.#parts.nodes.replaceChildren(...troubledFirst.map(nodeChip));
  }
}

function nodeChip(node) {
  const cpu = node.busyCores === null ? "" : `${node.busyCores.toFixed(2)} cores, `;
  const [health, note] = !node.up
    ? ["down", "does not answer"]
    : node.ready
      ? ["healthy", cpu + bytes(node.resident_bytes)]
      : ["waiting", "not ready"];
  const chip = element("div", `node ${health}`, element("b", "", node.name), element("small", "", note));
  chip.title = `${node.roles.join(", ")}; ${bytes(node.disk_bytes)} on disk`;
  return chip;
}

function staleWarning(dc) {
  const cause = dc.failure || "the link may be cut";
  const shown = dc.status ? " Below is its last known state." : "";
  return `No news from ${dc.name} for ${duration(dc.silentMs / 1000)} (${cause}).${shown} To steer it, open this page on a gateway that can reach it.`;
}

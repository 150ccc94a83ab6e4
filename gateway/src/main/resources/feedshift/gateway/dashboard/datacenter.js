// What is known of one data center, and what follows from it.

export const PAGE_LIMIT_MS = 30;
const STALE_MS = 4000;
const RECENT_MS = 20_000;
const UNHEARD_MS = 3000;

const inState = (shards, ...states) => shards.filter((shard) => states.includes(shard.state));
const mean = (shards) => shards.reduce((sum, shard) => sum + progressOf(shard), 0) / shards.length;

/** A list node that is down has rebuilt nothing, whatever it reported last. */
export const progressOf = (shard) => (shard.state === "rolling_back" && shard.blocked ? 0 : shard.progress);

/** A pause does not hold up the way back to the list store. */
export const isOnWayBack = (shard) => shard.state === "rolling_back" || (shard.goal === "list" && shard.state !== "idle");
export const isHeldByPause = (shard) => shard.paused && !isOnWayBack(shard);

export class DataCenter {
  status = null;
  nodes = [];
  /** The gateway's samples, with `at` on this page's clock. */
  history = { stepMs: 1000, samples: [] };
  failure = "";
  #heardAt = performance.now();
  #answeredAt = -Infinity;
  #nodesAt = 0;
  #recent = [];

  constructor(name) {
    this.name = name;
  }

  takeStatus(status) {
    // A poll that was on its way may be older than the answer to a command.
    if (status.version < this.status?.version && !this.isStale) return;
    this.status = status;
    // In a second move, the page treats the source as it treats the list store in the first.
    if (status.reshard?.serving !== status.reshard?.target) status.shards.forEach((shard) => (shard.serving = "list"));
    this.failure = status.age_ms < STALE_MS ? "" : "its control nodes have no leader";
    const now = performance.now();
    this.#answeredAt = now;
    this.#heardAt = now - status.age_ms;
    this.#recent = this.#recent.filter((sample) => now - sample.at < RECENT_MS);
    if (!this.failure) this.#recent.push({ at: now, pageP99: status.page_p99_ms, shards: status.shards });
  }

  takeHistory({ now, step_ms, samples }) {
    const skew = Date.now() - now;
    const timed = samples.map((sample) => ({ ...sample, phase: sample.phase.replace("_", " "), at: sample.time + skew }));
    this.history = { stepMs: step_ms, samples: timed };
  }

  takeNodes({ nodes }) {
    const now = performance.now();
    const before = new Map(this.nodes.map((node) => [node.name, node]));
    const holders = new Set(this.status?.shards.concat(this.#sourceShards).flatMap((shard) => [...shard.holders, ...shard.rows]));
    const storesOnly = (node) => node.roles.every((role) => role === "list" || role === "row");
    this.nodes = nodes.map((node) => {
      const earlier = before.get(node.name);
      const used = earlier?.up ? node.cpu_ms - earlier.cpu_ms : -1;
      // A list node after the finish, or a drained row node, may be stopped for good.
      const isNeeded = !this.status || !storesOnly(node) || holders.has(node.name);
      return { ...node, isNeeded, busyCores: used < 0 ? null : used / (now - this.#nodesAt) };
    });
    this.#nodesAt = now;
  }

  get #sourceShards() {
    return this.status?.reshard?.source_shards ?? [];
  }

  /** Words a sentence about the first move for the move that is open. */
  say(text) {
    return this.status?.reshard ? text.replaceAll(/list (?=cop|store|nodes)/g, "source ").replaceAll("the row store", "the new row store") : text;
  }

  /** How many of a shard's copies in one store keep up. A second move's source has those of its worst shard. */
  liveCopies(shard, store) {
    if (store === "list" && this.status.reshard) return Math.min(...this.#sourceShards.map((source) => source.live.length));
    const isRow = (name) => shard.rows.includes(name);
    return shard.live.filter((name) => isRow(name) === (store === "row")).length;
  }

  /** The same for the serving store, with those that were live a moment ago. A new leader of control has heard from none yet. */
  servingCopies(shard) {
    const lately = this.#recent.filter(({ at }) => this.#answeredAt - at < UNHEARD_MS);
    const live = new Set([...shard.live, ...lately.flatMap(({ shards }) => shards[shard.shard]?.live ?? [])]);
    return this.liveCopies({ ...shard, live: [...live] }, shard.serving);
  }

  /** A gateway lists the nodes even while its data center is down. */
  get knowsNodes() {
    return this.#nodesAt > this.#heardAt + UNHEARD_MS || this.hasGateway;
  }

  get isAListNodeDown() {
    return this.nodes.some((node) => node.roles.includes("list") && !node.up);
  }

  /** Whether a command has changed a shard since an entry of the audit trail. A verification changes no wish. */
  wasSteeredSince(entry, number) {
    const { audit } = this.status;
    const place = audit.findLastIndex((each) => JSON.stringify(each) === JSON.stringify(entry));
    if (entry && place < 0) return true;
    return audit.slice(place + 1).some(({ action, shards }) => action !== "verify" && shards.includes(number));
  }

  /** A gateway counts requests even while it has no news from control. */
  get hasGateway() {
    return performance.now() - this.#answeredAt <= STALE_MS;
  }

  /** The middle one of the last few readings, so that one slow second raises no alarm. */
  get usualPageP99() {
    const readings = this.#recent.slice(-5).map((sample) => sample.pageP99);
    return readings.sort((a, b) => a - b)[Math.floor(readings.length / 2)] ?? 0;
  }

  get silentMs() {
    return performance.now() - this.#heardAt;
  }

  get whySilent() {
    if (this.hasGateway) return this.failure || "its control nodes have no leader";
    return [this.failure, "the link may be cut"].filter(Boolean).join(", so ");
  }

  get isStale() {
    return this.silentMs > STALE_MS;
  }

  /** What the shards are busy with, and how far its replay is. */
  get work() {
    const { shards } = this.status;
    const returning = inState(shards, "rolling_back");
    if (returning.length > 0) {
      const activity = returning.every((shard) => shard.blocked) ? "the rollback waits" : "rolling back";
      return { activity, progress: mean(returning) };
    }
    const started = shards.filter((shard) => shard.state !== "idle");
    if (started.length === 0) {
      const wasRolledBack = this.status.audit.some((entry) => entry.action === "rollback" && entry.shards.length > 0);
      return { activity: `${wasRolledBack ? "rolled back" : "not started"}; the list store serves`, progress: null };
    }
    const replaying = inState(started, "backfilling").filter((shard) => !shard.paused).length;
    const scope = started.length < shards.length ? ` (${started.length} of ${shards.length} shards)` : "";
    return { activity: activityOf(started, replaying, (shard) => this.liveCopies(shard, "list") > 0) + scope, progress: mean(started) };
  }
}

function activityOf(shards, replaying, hasListCopy) {
  const any = (...states) => inState(shards, ...states).length > 0;
  if (any("failed")) return "copied, but verification failed";
  if (replaying > 0) return "backfilling";
  if (shards.some((shard) => shard.paused) && any("backfilling", "verifying", "ready")) return "paused";
  if (any("verifying")) return "copied, verifying";
  if (shards.some((shard) => shard.goal === "stopped")) return "the cutovers have stopped";
  if (inState(shards, "ready").some((shard) => shard.goal === "row")) return "verified, cutting over";
  if (any("ready")) return "verified, held at ready";
  if (!any("moved")) return "finished";
  const kept = shards.filter(hasListCopy).length;
  return kept === shards.length ? "moved; the list copies are kept" : `moved; ${kept} of ${shards.length} list copies are left`;
}

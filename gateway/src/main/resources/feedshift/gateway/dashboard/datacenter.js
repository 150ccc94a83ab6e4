// What is known of one data center, and what follows from it.

export const PAGE_LIMIT_MS = 30;
const STALE_MS = 4000;
const RECENT_MS = 20_000;
const UNHEARD_MS = 3000;

const inState = (shards, ...states) => shards.filter((shard) => states.includes(shard.state));
const mean = (shards) => shards.reduce((sum, shard) => sum + shard.progress, 0) / shards.length;

/** A pause does not hold up the way back to the list store. */
export const isOnWayBack = (shard) => shard.state === "rolling_back" || (shard.goal === "list" && shard.state !== "idle");
export const isHeldByPause = (shard) => shard.paused && !isOnWayBack(shard);

export class DataCenter {
  status = null;
  nodes = [];
  /** The gateway's samples, with `at` on this page's clock. */
  history = { stepMs: 1000, samples: [] };
  failure = "";
  /** Whether the other data center has given this one up. */
  isAbandoned = false;
  #heardAt = performance.now();
  /** Whether the failure is the word of this side's own gateway. */
  #isReached = false;
  /** Whether not even the gateway that served the page has answered. */
  isPageCutOff = false;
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
    this.#isReached = false;
    this.isPageCutOff = false;
    this.#heardAt = now - status.age_ms;
    this.#recent = this.#recent.filter((sample) => now - sample.at < RECENT_MS);
    if (!this.failure) this.#recent.push({ at: now, pageP99: status.page_p99_ms, shards: status.shards, sourceCopies: this.#sourceCopies });
  }

  takeFailure({ status, message, answeredBy }) {
    this.failure = message;
    this.isPageCutOff = status === 0;
    this.#isReached = answeredBy === this.name;
  }

  takeHistory({ now, step_ms, samples }) {
    const skew = Date.now() - now;
    const timed = samples.map((sample) => ({ ...sample, phase: sample.phase.replace("_", " "), at: sample.time + skew }));
    this.history = { stepMs: step_ms, samples: timed };
  }

  takeNodes({ nodes }) {
    const now = performance.now();
    const before = new Map(this.nodes.map((node) => [node.name, node]));
    const shards = this.status?.shards.concat(this.#sourceShards) ?? [];
    const holders = new Set(shards.flatMap((shard) => shard.holders));
    const seated = new Set(shards.flatMap((shard) => shard.rows));
    const storesOnly = (node) => node.roles.every((role) => role === "list" || role === "row");
    this.nodes = nodes.map((node) => {
      const earlier = before.get(node.name);
      const used = earlier?.up ? node.cpu_ms - earlier.cpu_ms : -1;
      // A list node after the finish, or a drained node, may be stopped for good.
      const isNeeded = holders.has(node.name) || (!node.drained && (!this.status || !storesOnly(node) || seated.has(node.name)));
      return { ...node, isNeeded, busyCores: used < 0 ? null : used / (now - this.#nodesAt) };
    });
    this.#nodesAt = now;
  }

  get #sourceShards() {
    return this.status?.reshard?.source_shards ?? [];
  }

  get #sourceCopies() {
    return Math.min(...this.#sourceShards.map((source) => source.live.length));
  }

  /** Words a sentence about the first move for the move that is open. */
  say(text) {
    return this.status?.reshard ? text.replaceAll(/list (?=cop|store|node)/g, "source ").replaceAll(/row (?=cop|store)/g, "new row ") : text;
  }

  /** The row store that the shards are of. After a reshard, their numbers mean other shards. */
  get target() {
    return this.status?.reshard?.target ?? 0;
  }

  /** Whether a row store serves the shard from its last live copy. A list store usually has no more than one. */
  isDownToOneCopy(shard) {
    return (shard.serving === "row" || Boolean(this.status.reshard)) && this.servingCopies(shard) === 1;
  }

  /** How many of a shard's copies in one store keep up. A second move's source has those of its worst shard. */
  liveCopies(shard, store) {
    if (store === "list" && this.status.reshard) return this.#sourceCopies;
    const isRow = (name) => shard.rows.includes(name);
    return shard.live.filter((name) => isRow(name) === (store === "row")).length;
  }

  /** The same for the serving store, with those that were live a moment ago. A new leader of control has heard from none yet. */
  servingCopies(shard) {
    const lately = this.#recent.filter(({ at }) => this.#answeredAt - at < UNHEARD_MS);
    if (shard.serving === "list" && this.status.reshard) return Math.max(this.#sourceCopies, ...lately.map((sample) => sample.sourceCopies));
    const live = new Set([...shard.live, ...lately.flatMap(({ shards }) => shards[shard.shard]?.live ?? [])]);
    return this.liveCopies({ ...shard, live: [...live] }, shard.serving);
  }

  /** What a shard waited for a few seconds ago. */
  earlierDetail({ shard }) {
    return this.#recent.findLast(({ at }) => this.#answeredAt - at >= UNHEARD_MS)?.shards[shard]?.detail ?? "";
  }

  /** A gateway lists the nodes even while its data center is down. */
  get knowsNodes() {
    return this.#nodesAt > this.#heardAt + UNHEARD_MS || this.hasGateway;
  }

  /** The nodes of the store that a rollback returns to. */
  get #wayBack() {
    const source = new Set(this.#sourceShards.flatMap((shard) => shard.rows));
    return this.nodes.filter((node) => (this.status.reshard ? source.has(node.name) : node.roles.includes("list")));
  }

  get isWayBackDown() {
    return this.#wayBack.some((node) => !node.up);
  }

  /** Why control would refuse a rollback, or "". */
  get whyNoWayBack() {
    if (this.nodes.length === 0 || !this.#wayBack.every((node) => node.drained)) return "";
    return this.status.reshard
      ? "the source's nodes are drained: start them, and run nodes drain --undo and nodes rebalance first"
      : "it has no list store to go back to";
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
    if (this.hasGateway || this.#isReached || this.isPageCutOff) return this.failure || "its control nodes have no leader";
    return [this.failure, "the link may be cut"].filter(Boolean).join(", so ");
  }

  get isStale() {
    return this.silentMs > STALE_MS;
  }

  /** What the shards are busy with, and how far that is. */
  get work() {
    const { shards } = this.status;
    const returning = inState(shards, "rolling_back");
    if (returning.length > 0) {
      const activity = returning.every((shard) => shard.blocked) ? "the rollback waits" : "rolling back";
      return { activity, progress: mean(returning) };
    }
    const started = shards.filter((shard) => shard.state !== "idle");
    if (started.length === 0) {
      // The trail also has earlier moves, of which the first has ended with a finish.
      const ending = this.status.audit.findLast(({ action, shards }) => ["rollback", "finish"].includes(action) && shards.length > 0);
      const wasRolledBack = ending?.action === "rollback" && (!this.status.reshard || ending.shards.length === shards.length);
      return { activity: `${wasRolledBack ? "rolled back" : "not started"}; the list store serves`, progress: null };
    }
    const replaying = inState(started, "backfilling").filter((shard) => !shard.paused).length;
    const scope = started.length < shards.length ? ` (${started.length} of ${shards.length} shards)` : "";
    return { activity: activityOf(started, replaying, (shard) => this.liveCopies(shard, "list") > 0) + scope, progress: this.status.progress ?? mean(started) };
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
  if (inState(shards, "moved").some((shard) => shard.unverified?.length > 0)) return "moved; the last row copies follow";
  const kept = shards.filter(hasListCopy).length;
  return kept === shards.length ? "moved; the list copies are kept" : `moved; ${kept} of ${shards.length} list copies are left`;
}

// The shards that the operator has picked in each data center. Picking none means all.

import { ranges } from "./dom.js";

export class Selection {
  #picked = new Map();
  #onChange;

  constructor(onChange) {
    this.#onChange = onChange;
  }

  get isEmpty() {
    return this.#picked.size === 0;
  }

  /** The data centers in which shards are picked. */
  get dcs() {
    return [...this.#picked.keys()].sort();
  }

  has(dc, shard) {
    return this.#picked.get(dc)?.has(shard) ?? false;
  }

  covers(dc, shard) {
    return this.isEmpty || this.has(dc, shard);
  }

  toggle(dc, shard) {
    const shards = this.#picked.get(dc) ?? new Set();
    if (!shards.delete(shard)) shards.add(shard);
    if (shards.size === 0) this.#picked.delete(dc);
    else this.#picked.set(dc, shards);
    this.#onChange();
  }

  /** Unpicks a data center's shards, for a caller that redraws the page anyway. */
  drop(dc) {
    this.#picked.delete(dc);
  }

  clear() {
    this.#picked.clear();
    this.#onChange();
  }

  toString() {
    return this.isEmpty ? "all shards" : this.dcs.map((dc) => `${dc} ${ranges(this.#picked.get(dc))}`).join(" and ");
  }
}

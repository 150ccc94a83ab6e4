export type Traffic = "reads" | "writes";

export const FULL_WEIGHT = 100;

const SHUNNED_MS = 10_000;
const ASK_BACK_AFTER_MS = 7000;
const ASK_IN_TROUBLE_AFTER_MS = 500;
const ASK_OTHERS_AFTER_MS = 10_000;

// These weights are the Java client's, and were chosen in journal/runs/what-a-page-waits-for.md.
const MS_PER_OPEN_READ = 0.5;
const WEIGHT_OF_AGES = 0.25;
const WEIGHT_OF_LAST_READ = 0.05;
const LEAST_MEAN_MS = 1;
const LONGEST_READ_MS = 100;
const FADING_MS = 1000;

/** What the client has learned of one gateway. */
export class Gateway {
  readonly url: string;
  openWrites = 0;
  weights: Record<Traffic, number> = { reads: FULL_WEIGHT, writes: FULL_WEIGHT };
  private serves: string | null = null;
  private heardAt = 0;
  private failedAt = -Infinity;
  private wasAskedBack = false;
  private openReads = 0;
  private sumOfStarts = 0;
  private mean = 0;
  private meanAt = 0;

  constructor(
    url: string | URL,
    readonly isNear: boolean,
  ) {
    const { protocol, origin, pathname, search, hash, username } = new URL(url);
    if (!/^https?:$/.test(protocol) || search || hash || username) {
      throw new TypeError("a gateway's URL is like https://HOST:PORT or https://HOST/PATH");
    }
    this.url = origin + pathname.replace(/\/+$/, "");
  }

  get isShunned(): boolean {
    return performance.now() - this.failedAt < SHUNNED_MS;
  }

  /** Whether it wants less than a full share of the requests that it is meant for. */
  get asksForRelief(): boolean {
    return this.weights[this.isMeantFor("reads") ? "reads" : "writes"] < FULL_WEIGHT;
  }

  isMeantFor(traffic: Traffic): boolean {
    return this.serves === null || this.serves === traffic;
  }

  failed(): void {
    this.failedAt = performance.now();
    this.wasAskedBack = false;
  }

  /** Shuns it again if its time has run out, and it has not answered since it failed. */
  renewShun(): void {
    if (this.failedAt > -Infinity && !this.isShunned) {
      this.failed();
    }
  }

  answered(): void {
    this.failedAt = -Infinity;
  }

  heard(headers: Headers): void {
    this.serves = headers.get("Feedshift-Serves");
    const named = /^reads=(\d{1,3}), ?writes=(\d{1,3})\b/.exec(
      headers.get("Feedshift-Weights") ?? "",
    );
    // A gateway before release 0.11.0 names no weights, and wants a full share or none.
    const implied = (traffic: Traffic) =>
      this.isMeantFor(traffic) && !headers.has("Feedshift-Avoid") ? FULL_WEIGHT : 0;
    this.weights = named
      ? { reads: Number(named[1]), writes: Number(named[2]) }
      : { reads: implied("reads"), writes: implied("writes") };
    this.heardAt = performance.now();
  }

  /**
   * A gateway that gets no requests must be asked, or it could never say that it wants some. That is
   * likely only while one of them asks for relief.
   */
  takeDueCheck(anyAsksForRelief: boolean): boolean {
    const silence = performance.now() - this.heardAt;
    const isDue =
      Math.min(this.weights.reads, this.weights.writes) < FULL_WEIGHT &&
      silence > (anyAsksForRelief ? ASK_IN_TROUBLE_AFTER_MS : ASK_OTHERS_AFTER_MS);
    if (isDue) {
      this.heardAt = performance.now();
    }
    return isDue;
  }

  /** One that will soon be shunned no more is asked first, or it would hold up calls if it is frozen. */
  takeDueBack(): boolean {
    const isDue =
      this.isShunned && !this.wasAskedBack && performance.now() - this.failedAt > ASK_BACK_AFTER_MS;
    this.wasAskedBack ||= isDue;
    return isDue;
  }

  /** Call the result when the read has ended. It gives the milliseconds that the read took. */
  readBegan(): (wasServed: boolean) => number {
    const began = performance.now();
    this.openReads++;
    this.sumOfStarts += began;
    return (wasServed) => {
      const now = performance.now();
      this.openReads--;
      this.sumOfStarts = this.openReads === 0 ? 0 : this.sumOfStarts - began;
      // A failure counts as slow, or a gateway that refuses at once would draw all reads.
      const took = wasServed ? Math.min(now - began, LONGEST_READ_MS) : LONGEST_READ_MS;
      this.mean = this.fadedMean(now) + (took - this.fadedMean(now)) * WEIGHT_OF_LAST_READ;
      this.meanAt = now;
      return now - began;
    };
  }

  /** Recent reads show a slow machine, and the ages of open ones show a stall while it lasts. */
  expectedReadMs(now: number): number {
    const ages = this.openReads * now - this.sumOfStarts;
    return this.fadedMean(now) + WEIGHT_OF_AGES * ages + MS_PER_OPEN_READ * this.openReads;
  }

  /** It fades without reads, so that a gateway which was slow gets another chance. */
  private fadedMean(now: number): number {
    return Math.max(LEAST_MEAN_MS, this.mean / (1 + (now - this.meanAt) / FADING_MS));
  }
}

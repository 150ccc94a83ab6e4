export type Traffic = "reads" | "writes";

const SHUNNED_MS = 10_000;
const ASK_BACK_AFTER_MS = 7000;
const ASK_AVOIDED_AFTER_MS = 500;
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
  asksToBeAvoided = false;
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

  takes(traffic: Traffic): boolean {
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
    this.asksToBeAvoided = headers.has("Feedshift-Avoid");
    this.heardAt = performance.now();
  }

  /** A gateway that gets no requests must be asked, or it could never say that it wants some. */
  takeDueCheck(): boolean {
    const silence = performance.now() - this.heardAt;
    const isDue = this.asksToBeAvoided
      ? silence > ASK_AVOIDED_AFTER_MS
      : this.serves !== null && silence > ASK_OTHERS_AFTER_MS;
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

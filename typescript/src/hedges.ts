const QUANTILE = 0.99;
const QUANTILE_STEP = 0.1;
const LEAST_DELAY_MS = 30;
const MOST_DELAY_MS = 1000;

/** Hedges are rationed, or they would double an overload and keep it going. */
const READS_PER_HEDGE = 20;
const MOST_SAVED_READS = 50 * READS_PER_HEDGE;

/** Decides when a late read goes to a second gateway too, so that a frozen one cannot hold it. */
export class Hedges {
  /** It follows the time within which 99 reads in 100 end. */
  delayMs = 100;
  private savedReads = 0;

  tryTake(): boolean {
    const isLeft = this.savedReads >= READS_PER_HEDGE;
    this.savedReads -= isLeft ? READS_PER_HEDGE : 0;
    return isLeft;
  }

  timed(ms: number): void {
    const step = QUANTILE_STEP * (ms > this.delayMs ? QUANTILE : QUANTILE - 1);
    this.delayMs = Math.max(LEAST_DELAY_MS, Math.min(this.delayMs * (1 + step), MOST_DELAY_MS));
    this.savedReads = Math.min(this.savedReads + 1, MOST_SAVED_READS);
  }
}

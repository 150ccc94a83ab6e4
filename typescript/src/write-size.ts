import type { Line } from "./encoding.js";

export const MAX_EVENTS = 10_000;
const MAX_BYTES = 8 << 20;
const MAX_EVENT_BYTES = 1 << 20;
const LEAST_BYTES = 16 << 10;
const SHRINKAGE = 8;

/**
 * No valid event comes near this size. Its upload could time out or be cut off again and again,
 * which would fail the events around it, so it is never sent.
 */
export function isOversized(line: Line): boolean {
  return line.bytes.length > MAX_EVENT_BYTES;
}

/**
 * How much one request takes. Buffers hide how far an upload has come, so a thin link looks like a
 * frozen gateway until a smaller request gets through.
 */
export class WriteSize {
  private mostBytes = MAX_BYTES;
  private ceiling = MAX_BYTES;

  constructor(private readonly attemptTimeoutMs: number) {}

  /** The first lines, as far as they fit one request. There is always at least one. */
  fitting(lines: readonly Line[]): Line[] {
    const head = lines.slice(0, MAX_EVENTS);
    let bytes = 0;
    const end = head.findIndex((line, index) => {
      bytes += line.bytes.length;
      return index > 0 && (bytes > Math.min(this.mostBytes, this.ceiling) || isOversized(line));
    });
    return end < 0 ? head : head.slice(0, end);
  }

  timedOut(bytes: number): void {
    if (bytes > LEAST_BYTES) {
      this.mostBytes = Math.max(LEAST_BYTES, Math.min(this.mostBytes, bytes / SHRINKAGE));
    }
  }

  /** A proxy's limit is lower than the gateway's, and will stay so. */
  wasTooLarge(bytes: number): void {
    this.ceiling = Math.min(this.ceiling, bytes / 2);
  }

  saved(bytes: number, tookMs: number): void {
    if (tookMs < this.attemptTimeoutMs / 4) {
      this.mostBytes = Math.max(this.mostBytes, Math.min(2 * bytes, MAX_BYTES));
    }
  }
}

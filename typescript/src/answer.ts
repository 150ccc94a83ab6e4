import type { Line } from "./encoding.js";
import { FeedshiftError, RefusedError } from "./errors.js";
import type { Receipt } from "./types.js";

export const SESSION_HEADER = "Feedshift-Session";

interface Problem {
  detail?: string;
  field?: string;
  position?: number;
  also?: number[];
}

/** What a gateway, or a proxy before it, sent back. */
export class Answer {
  constructor(
    readonly status: number,
    readonly headers: Headers,
    private readonly body: string,
  ) {}

  /** The refusal of an event that is not worth sending. */
  static oversized(bytes: number): Answer {
    const detail = `event 0: it takes ${bytes} bytes, but a text has at most 32 KiB and a url 4 KiB`;
    return new Answer(413, new Headers(), JSON.stringify({ detail }));
  }

  /** Whether another try would get the same. */
  get isFinal(): boolean {
    return this.status === 501 || (this.status !== 408 && this.status !== 429 && this.status < 500);
  }

  /** Whether some event of a write is so old that the log must ask its archive, which is down. */
  get needsArchive(): boolean {
    return [503, 429].includes(this.status) && this.refusal().message.includes("(needs_archive)");
  }

  /** A proxy's refusal does not, and neither does that of a token, which may be in rotation. */
  get holdsForEveryGateway(): boolean {
    const isAboutToken = this.status === 401 || this.status === 403;
    return (
      this.status === 200 || (this.isFinal && this.headers.has(SESSION_HEADER) && !isAboutToken)
    );
  }

  /** The body of a 200. Anything else is thrown. */
  expect<T>(): T {
    if (this.status !== 200) {
      throw this.refusal();
    }
    const json = this.json<T>();
    if (json === undefined) {
      throw new FeedshiftError("the answer, with status 200, is not Feedshift's");
    }
    return json;
  }

  /** The outcome of a write of these lines, or its refusal thrown. Positions count from `first`. */
  receipt(lines: readonly Line[], first: number): Receipt {
    const counted = (positions: readonly number[]) => positions.map((place) => first + place);
    if (this.status !== 200 && this.status !== 409) {
      let refusal = this.refusal();
      const blamesType = this.status === 400 && refusal.field === "type";
      if (blamesType && lines[refusal.positions[0] ?? -1]?.hasValidType) {
        refusal = refusal.ofOlderGateway();
      }
      // A 413 is final only for a request of one event.
      throw refusal.at(counted(this.status === 413 ? [0] : refusal.positions));
    }
    const { saved, duplicates = 0, conflicts = [] } = this.json<Partial<Receipt>>() ?? {};
    if (saved === undefined) {
      throw new FeedshiftError("the answer to a write is not Feedshift's");
    }
    return { saved, duplicates, conflicts: counted(conflicts) };
  }

  /** How many events a write had saved when it was told to come again. */
  savedAnyway(): number {
    return this.json<Partial<Receipt>>()?.saved ?? 0;
  }

  refusal(): RefusedError {
    const { detail, field, position, also = [] } = this.json<Problem>() ?? {};
    const positions = position === undefined ? [] : [position, ...also];
    return new RefusedError(this.status, detail ?? `status ${this.status}`, field, positions);
  }

  /** A proxy's 404, or that for a wrong path, says nothing about the post. */
  saysPostIsAbsent(): boolean {
    return (
      [404, 410, 451].includes(this.status) &&
      this.headers.has(SESSION_HEADER) &&
      this.refusal().message !== "there is no such path"
    );
  }

  seconds(header: "Retry-After" | "Feedshift-Behind"): number {
    const value = this.headers.get(header) ?? "";
    return /^\d+$/.test(value) ? Number(value) : 0;
  }

  private json<T>(): T | undefined {
    try {
      return JSON.parse(this.body) ?? undefined;
    } catch {
      return undefined; // It is a proxy's own page.
    }
  }
}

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

  /** Whether another try would get the same. */
  get isFinal(): boolean {
    return this.status === 501 || (this.status !== 429 && this.status < 500);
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

  /** The outcome of a write, or its refusal thrown. Positions count from `first`. */
  receipt(first: number): Receipt {
    const counted = (positions: readonly number[]) => positions.map((place) => first + place);
    if (this.status !== 200 && this.status !== 409) {
      const refusal = this.refusal();
      throw refusal.at(counted(refusal.positions));
    }
    const { saved, duplicates = 0, conflicts = [] } = this.json<Partial<Receipt>>() ?? {};
    if (saved === undefined) {
      throw new FeedshiftError("the answer to a write is not Feedshift's");
    }
    return { saved, duplicates, conflicts: counted(conflicts) };
  }

  refusal(): RefusedError {
    const { detail, field, position, also = [] } = this.json<Problem>() ?? {};
    const positions = position === undefined ? [] : [position, ...also];
    return new RefusedError(this.status, detail ?? `status ${this.status}`, field, positions);
  }

  /** A proxy's 404, or that for a wrong path, says nothing about the post. */
  saysPostIsAbsent(): boolean {
    return (
      (this.status === 404 || this.status === 410) &&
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

import { type Answer, SESSION_HEADER } from "./answer.js";

/** Of pages whose calls overlapped, only so many of each data center are kept. */
const MOST_PER_SIDE = 3;

/**
 * The sessions of the stream's latest pages. The client's reads send them too, so that a job can
 * read a post that it has heard of in the other data center.
 */
export class Streamed {
  private readonly bySide = new Map<string | null, { session: string; arrivedAt: number }[]>();

  /** A page includes all that its data center had shown before its call began. */
  note({ status, headers }: Answer, beganAt: number): void {
    const session = headers.get(SESSION_HEADER);
    if (status === 200 && session) {
      const side = headers.get("Feedshift-Dc");
      const pages = (this.bySide.get(side) ?? []).filter(({ arrivedAt }) => arrivedAt > beganAt);
      pages.push({ session, arrivedAt: performance.now() });
      this.bySide.set(side, pages.slice(-MOST_PER_SIDE));
    }
  }

  /** A session's token with the pages' sessions joined to it. */
  joinedTo(token: string): string {
    const sessions = [...this.bySide.values()].flat().map(({ session }) => session);
    return [token, ...sessions].filter((part) => part !== "").join(".");
  }

  /** Their events may be the lost ones, of which one read has now told. */
  forget(): void {
    this.bySide.clear();
  }
}

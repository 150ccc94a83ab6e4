/** A gateway sends a heartbeat every 15 seconds. */
const LONGEST_SILENCE_MS = 25_000;

/** An answer's last event is recent enough for so long after its end. */
const AFTERLIFE_MS = 1000;

interface Sent {
  id: string;
  data: string;
}

/**
 * An open answer of server-sent events. It reads them as they come and keeps only the newest, since
 * the sockets would hold hours of old ones for a slow app.
 */
export class OpenEvents {
  private readonly reader: ReadableStreamDefaultReader<Uint8Array>;
  private newest?: Sent;
  private endedAt = Infinity;
  private wake = () => {};

  constructor(
    body: ReadableStream<Uint8Array>,
    readonly isAbroad: boolean,
  ) {
    this.reader = body.getReader();
    void this.readAhead();
  }

  /** Whether no event waits, and the answer has ended, broken off or stayed silent for too long. */
  get isOver(): boolean {
    return !this.newest && this.endedAt < Infinity;
  }

  /** Whether the answer has been over for so long that its last event is no longer recent. */
  get isLongOver(): boolean {
    return performance.now() - this.endedAt > AFTERLIFE_MS;
  }

  /** The newest event that has not been taken, if one comes in time and before the end. */
  async take(patienceMs: number): Promise<Sent | undefined> {
    if (!this.newest && !this.isOver) {
      await new Promise<void>((resolve) => {
        const timer = setTimeout(resolve, patienceMs);
        this.wake = () => resolve(clearTimeout(timer));
      });
    }
    // An app that blocks its thread has left newer events in the socket, which are read meanwhile.
    await new Promise((resolve) => setTimeout(resolve));
    const taken = this.newest;
    this.newest = undefined;
    return taken;
  }

  close(): void {
    this.reader.cancel().catch(() => {});
  }

  /** An event counts only with the blank line after it, since an answer may break off anywhere. */
  private async readAhead(): Promise<void> {
    const decoder = new TextDecoder();
    for (let rest = ""; ;) {
      const timer = setTimeout(() => this.close(), LONGEST_SILENCE_MS);
      const chunk = await this.reader.read().catch(() => undefined);
      clearTimeout(timer);
      if (!chunk?.value) {
        break;
      }
      const events = (rest + decoder.decode(chunk.value, { stream: true })).split("\n\n");
      rest = events.pop() ?? "";
      for (const event of events) {
        const data = /^data: (.*)$/m.exec(event)?.[1];
        if (data !== undefined) {
          const id = /^id: (.*)$/m.exec(event)?.[1] ?? "";
          this.newest = { id, data };
          this.wake();
        }
      }
    }
    this.endedAt = performance.now();
    this.wake();
  }
}

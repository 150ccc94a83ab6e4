import { Answer, SESSION_HEADER } from "./answer.js";
import { Checks } from "./checks.js";
import { inOrder } from "./choice.js";
import type { Line } from "./encoding.js";
import { UnavailableError } from "./errors.js";
import { Gateway, type Traffic } from "./gateway.js";
import { Hedges } from "./hedges.js";
import { OpenEvents } from "./open-events.js";
import { Round } from "./round.js";
import { Streamed } from "./streamed.js";
import { sleep } from "./waits.js";
import { isOversized, WriteSize } from "./write-size.js";

export interface Options {
  /** All the gateways of the nearest data center. A URL may have a path, as behind a proxy. */
  gateways: readonly (string | URL)[];
  /** The cluster's app token. It may act for any user, so it belongs on a server. */
  token: string;
  /** The other data center's gateways, used only while the nearest ones fail. */
  fallbacks?: readonly (string | URL)[];
  /** For one gateway's whole answer. The default is 10 s. */
  attemptTimeoutMs?: number;
  /** When to stop beginning new rounds of the gateways. The default is 60 s. */
  retryForMs?: number;
  /** Takes the place of the global `fetch`. */
  fetch?: typeof fetch;
}

/** A header is left out if its value is empty. */
type Header = readonly [name: string, value: string];

/**
 * What a write does about an answer that needs the archive. A batcher's request holds many users,
 * who would miss their own writes if it went abroad.
 */
export type IfArchiveIsDown = "try anywhere" | "stay near" | "return";

interface Reply {
  gateway: Gateway;
  answer: Answer;
}

interface Written {
  answer: Answer;
  /** How many lines the answered request held. */
  sent: number;
  /** How many events the refused attempts before it said that they had saved. */
  savedEarlier: number;
}

const FIRST_PAUSE_MS = 50;
const LONGEST_PAUSE_MS = 2000;

/** How long a gateway may search the log for a stream's next event. */
const LONGEST_SEARCH_MS = 10_000;

/**
 * Sends a request until some gateway gives a final answer. That is safe for every call, since an
 * event's identity is saved only once.
 */
export class Transport {
  readonly #token: string;
  private readonly gateways: Gateway[];
  private readonly fetch: typeof fetch;
  private readonly attemptTimeoutMs: number;
  private readonly retryForMs: number;
  private readonly size: WriteSize;
  private readonly checks: Checks;
  private readonly hedges = new Hedges();
  private readonly streamed = new Streamed();
  private readonly turns = { reads: 0, writes: 0 };

  constructor(options: Options) {
    if (options.gateways.length === 0) {
      throw new TypeError("name at least one gateway");
    }
    // Otherwise fetch would refuse the header later, with the token in its message.
    if (!/^[!-~]+$/.test(options.token ?? "")) {
      throw new TypeError("a token is printable ASCII, without spaces or a line end");
    }
    this.#token = options.token;
    this.gateways = [
      ...options.gateways.map((url) => new Gateway(url, true)),
      ...(options.fallbacks ?? []).map((url) => new Gateway(url, false)),
    ];
    this.fetch = options.fetch ?? ((url, request) => fetch(url, request));
    this.attemptTimeoutMs = options.attemptTimeoutMs ?? 10_000;
    this.retryForMs = options.retryForMs ?? 60_000;
    this.size = new WriteSize(this.attemptTimeoutMs);
    this.checks = new Checks(
      this.gateways.filter((gateway) => gateway.isNear),
      (gateway, path, timeoutMs) => this.call(gateway, path, [], undefined, timeoutMs),
    );
  }

  async read(path: string, session: string): Promise<Answer> {
    const joined = this.streamed.joinedTo(session);
    const ask = (gateway: Gateway) => this.get(gateway, path, joined);
    const { answer } = await this.retry("reads", (gateway) => this.hedged(gateway, ask));
    if (answer.status === 409) {
      this.streamed.forget();
    }
    return answer;
  }

  /** A read of the stream. It may wait, so it is neither hedged nor held against its gateway. */
  async poll(path: string, waitMs: number): Promise<Answer> {
    const beganAt = performance.now();
    const reply = await this.retry("reads", async (gateway) => {
      const signal = AbortSignal.timeout(this.attemptTimeoutMs + waitMs + LONGEST_SEARCH_MS);
      return { gateway, answer: await answerOf(await this.begin(gateway, path, [], signal)) };
    });
    this.streamed.note(reply.answer, beganAt);
    return reply.answer;
  }

  /** A read of server-sent events, which has none if it is refused. The signal ends the tries. */
  open(
    path: string,
    session: string,
    signal?: AbortSignal,
  ): Promise<{ answer: Answer; events?: OpenEvents }> {
    const headers: Header[] = [
      [SESSION_HEADER, session],
      ["Accept", "text/event-stream"],
    ];
    const attempt = async (gateway: Gateway) => {
      const late = new AbortController();
      const abort = () => late.abort();
      const timer = setTimeout(abort, this.attemptTimeoutMs);
      signal?.addEventListener("abort", abort);
      try {
        signal?.throwIfAborted();
        const response = await this.begin(gateway, path, headers, late.signal);
        if (response.status !== 200 || !response.body) {
          return { gateway, answer: await answerOf(response) };
        }
        const events = new OpenEvents(response.body, !gateway.isNear);
        return { gateway, answer: new Answer(200, response.headers, ""), events };
      } finally {
        signal?.removeEventListener("abort", abort);
        clearTimeout(timer);
      }
    };
    return this.retry("reads", attempt, "try anywhere", signal);
  }

  /** It does not wait, so a gateway's return shows only in a later call. */
  hasReadyGatewayNear(): boolean {
    return this.checks.isAnyKnownToBeReady();
  }

  /** Sends the first of the lines, and as many more as fit. */
  async writeFirst(
    lines: readonly Line[],
    header: Header,
    ifDown: IfArchiveIsDown = "try anywhere",
  ): Promise<Written> {
    if (lines[0] && isOversized(lines[0])) {
      return { answer: Answer.oversized(lines[0].bytes.length), sent: 1, savedEarlier: 0 };
    }
    let savedEarlier = 0;
    const attempt = async (gateway: Gateway) => {
      const fitting = this.size.fitting(lines);
      const answer = await this.post(gateway, fitting, header);
      savedEarlier += answer.isFinal ? 0 : answer.savedAnyway();
      return { gateway, answer, sent: fitting.length };
    };
    for (;;) {
      const { answer, sent } = await this.retry("writes", attempt, ifDown);
      if (answer.status !== 413 || sent === 1) {
        return { answer, sent, savedEarlier };
      }
    }
  }

  private async retry<R extends Reply>(
    traffic: Traffic,
    attempt: (gateway: Gateway) => Promise<R>,
    ifDown: IfArchiveIsDown = "try anywhere",
    signal?: AbortSignal,
  ): Promise<R> {
    const start = performance.now();
    for (let pause = FIRST_PAUSE_MS; ; pause = Math.min(2 * pause, LONGEST_PAUSE_MS)) {
      this.checks.beginDue();
      const troubles: string[] = [];
      let waitMs = pause;
      let untrusted = 0;
      const round = new Round(inOrder(this.gateways, traffic, this.turns[traffic]++), this.checks);
      for await (const gateway of round) {
        try {
          const reply = await attempt(gateway);
          if (reply.answer.isFinal || (ifDown === "return" && reply.answer.needsArchive)) {
            reply.gateway.answered();
            return reply;
          }
          const refusal = reply.answer.refusal();
          troubles.push(`${gateway.url}: ${refusal.message}`);
          waitMs = Math.max(waitMs, 1000 * reply.answer.seconds("Retry-After"));
          if (refusal.status === 429) {
            break; // The cluster asks for less load, and another gateway would only add to it.
          }
          if (ifDown === "stay near" && reply.answer.needsArchive) {
            round.stayNear();
          }
          if (reply.answer.headers.has("Feedshift-Ready")) {
            gateway.answered();
            round.refusedBy(gateway);
            // The other side may lack the reader's own writes, unless its session or its position
            // in the stream asks for that side.
            const asksForOtherSide = [SESSION_HEADER, "after"].includes(refusal.field);
            if (traffic === "reads" && gateway.isNear && !asksForOtherSide) {
              round.stayNear();
            }
            continue;
          }
        } catch (error) {
          signal?.throwIfAborted();
          const cause = causeOf(error);
          troubles.push(`${gateway.url}: ${cause.message || cause.code}`);
          untrusted += /CERT|UNABLE_TO_VERIFY/.test(`${cause.code}`) ? 1 : 0;
        }
        gateway.failed();
      }
      // Waiting does not mend a certificate, but one bad gateway must not hide the others.
      if (untrusted === this.gateways.length) {
        throw new UnavailableError(
          `no gateway's certificate is trusted; name the cluster's authority in NODE_EXTRA_CA_CERTS, or renew the certificate (${troubles.join("; ")})`,
        );
      }
      if (performance.now() - start + waitMs > this.retryForMs) {
        throw new UnavailableError(`no gateway could answer (${troubles.join("; ")})`);
      }
      await sleep(waitMs + Math.random() * pause, signal);
    }
  }

  /**
   * Asks a second gateway too if the first is late, and takes its answer if that settles the read.
   * It is never one of the other data center, which may lack the reader's own writes.
   */
  private hedged(first: Gateway, ask: (gateway: Gateway) => Promise<Reply>): Promise<Reply> {
    return new Promise((resolve, reject) => {
      const timer = setTimeout(() => {
        const second = inOrder(this.gateways, "reads", this.turns.reads).find(
          (other) => other !== first && other.isNear && !other.isShunned,
        );
        if (first.isNear && second && this.hedges.tryTake()) {
          ask(second).then(
            (reply) => reply.answer.holdsForEveryGateway && resolve(reply),
            () => {},
          );
        }
      }, this.hedges.delayMs);
      ask(first)
        .finally(() => clearTimeout(timer))
        .then(resolve, reject);
    });
  }

  /** The gateway is judged by the read even if its caller has left with another's answer. */
  private async get(gateway: Gateway, path: string, session: string): Promise<Reply> {
    const ended = gateway.readBegan();
    try {
      const answer = await this.call(gateway, path, [[SESSION_HEADER, session]]);
      const tookMs = ended(answer.isFinal);
      if (gateway.isNear) {
        this.hedges.timed(tookMs);
      }
      return { gateway, answer };
    } catch (error) {
      ended(false);
      gateway.failed();
      throw error;
    }
  }

  private async post(gateway: Gateway, lines: Line[], header: Header): Promise<Answer> {
    const body = new Uint8Array(lines.reduce((sum, line) => sum + line.bytes.length, 0));
    let end = 0;
    for (const line of lines) {
      body.set(line.bytes, end);
      end += line.bytes.length;
    }
    const start = performance.now();
    gateway.openWrites++;
    try {
      const type = ["Content-Type", "application/x-ndjson"] as const;
      const answer = await this.call(gateway, "/v1/events", [header, type], body);
      // A refusal can come before the body has arrived, so it says nothing about the link.
      if (answer.status === 200) {
        this.size.saved(body.length, performance.now() - start);
      } else if (answer.status === 413 && lines.length > 1) {
        this.size.wasTooLarge(body.length);
      } else if (answer.status === 408) {
        this.size.timedOut(body.length);
      }
      return answer;
    } catch (error) {
      if (causeOf(error).name === "TimeoutError") {
        this.size.timedOut(body.length);
      }
      throw error;
    } finally {
      gateway.openWrites--;
    }
  }

  private async call(
    gateway: Gateway,
    path: string,
    headers: Header[],
    body?: Uint8Array<ArrayBuffer>,
    timeoutMs = this.attemptTimeoutMs,
  ): Promise<Answer> {
    return answerOf(await this.begin(gateway, path, headers, AbortSignal.timeout(timeoutMs), body));
  }

  private async begin(
    gateway: Gateway,
    path: string,
    headers: Header[],
    signal: AbortSignal,
    body?: Uint8Array<ArrayBuffer>,
  ): Promise<Response> {
    const response = await this.fetch(gateway.url + path, {
      method: body ? "POST" : "GET",
      headers: {
        ...Object.fromEntries(headers.filter(([, value]) => value !== "")),
        Authorization: `Bearer ${this.#token}`,
        // The app's clock stamps its posts, so it keeps refreshes whole if all the cluster's are fast.
        ...(!body && { "Feedshift-Time": `${Date.now()}` }),
      },
      body,
      redirect: "manual",
      signal,
    });
    gateway.heard(response.headers);
    return response;
  }
}

async function answerOf(response: Response): Promise<Answer> {
  return new Answer(response.status, response.headers, await response.text());
}

/** Node.js wraps every network error in one that says only "fetch failed". */
function causeOf(error: unknown): Error & { code?: unknown } {
  if (!(error instanceof Error)) {
    return new Error(String(error));
  }
  return error.cause === undefined ? error : causeOf(error.cause);
}

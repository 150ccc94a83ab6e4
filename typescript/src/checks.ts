import type { Answer } from "./answer.js";
import type { Gateway } from "./gateway.js";

const TIMEOUT_MS = 2000;

/** How long calls wait to hear that a gateway is ready, before they leave their data center. */
const PATIENCE_MS = 500;

/** One question to a gateway's `/readyz`, which all calls share while it is open. */
interface Probe {
  beganAt: number;
  isOpen: boolean;
  metSilence: boolean;
  /** Ends with the answer, or when calls have waited long enough. */
  wait?: Promise<void>;
}

/** Asks the near gateways that get no requests whether they want them again. */
export class Checks {
  private readonly probes = new Map<Gateway, Probe>();

  constructor(
    private readonly near: readonly Gateway[],
    private readonly ask: (gateway: Gateway, path: string, timeoutMs: number) => Promise<Answer>,
  ) {}

  /** Begins the checks that are due, and waits for none. */
  beginDue(): void {
    const anyAsksForRelief = this.near.some((gateway) => gateway.asksForRelief);
    for (const gateway of this.near) {
      if (gateway.takeDueCheck(anyAsksForRelief)) {
        // Without an answer, the gateway's last word stands.
        this.ask(gateway, "/healthz", TIMEOUT_MS).catch(() => {});
      }
      if (gateway.takeDueBack()) {
        this.probe(gateway);
      }
    }
  }

  /** One of the gateways that has answered since it failed, or that says now that it is ready. */
  async readyAmong(candidates: readonly Gateway[]): Promise<Gateway | undefined> {
    const ready = candidates.map(async (gateway) => {
      // A shun can run out while the call waits for the next silent gateway.
      gateway.renewShun();
      if (gateway.isShunned) {
        await this.probe(gateway).wait;
      }
      return gateway.isShunned ? Promise.reject() : gateway;
    });
    return Promise.any(ready).catch(() => undefined);
  }

  /** Whether one has answered since it failed. It asks the others, at most twice a second. */
  isAnyKnownToBeReady(): boolean {
    for (const gateway of this.near) {
      gateway.renewShun();
      const askedAt = this.probes.get(gateway)?.beganAt ?? -Infinity;
      if (gateway.isShunned && performance.now() - askedAt > PATIENCE_MS) {
        this.probe(gateway);
      }
    }
    return this.near.some((gateway) => !gateway.isShunned);
  }

  private probe(gateway: Gateway): Probe {
    const last = this.probes.get(gateway);
    if (last?.isOpen) {
      return last;
    }
    const probe: Probe = { beganAt: performance.now(), isOpen: true, metSilence: false };
    this.probes.set(gateway, probe);
    const ended = this.settle(gateway, probe);
    // Otherwise a data center that has gone silent would slow the calls to the other one.
    if (!last?.metSilence || probe.beganAt - last.beganAt > 2 * TIMEOUT_MS) {
      probe.wait = new Promise((resolve) => {
        const timer = setTimeout(resolve, PATIENCE_MS);
        ended.then(() => resolve(clearTimeout(timer)));
      });
    }
    return probe;
  }

  private async settle(gateway: Gateway, probe: Probe): Promise<void> {
    const answer = await this.ask(gateway, "/readyz", TIMEOUT_MS).catch(() => undefined);
    if (answer?.status === 200) {
      gateway.answered();
    } else if (performance.now() - probe.beganAt > PATIENCE_MS) {
      probe.metSilence = true;
      gateway.failed();
    }
    probe.isOpen = false;
  }
}

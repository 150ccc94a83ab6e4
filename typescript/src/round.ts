import type { Checks } from "./checks.js";
import type { Gateway } from "./gateway.js";

/**
 * One call's pass over the gateways. The other data center may lack a reader's own writes. So
 * before the call goes there, each near gateway that failed and is ready again gets one more try.
 */
export class Round {
  private readonly mayComeBack: Set<Gateway>;

  constructor(
    private untried: readonly Gateway[],
    private readonly checks: Checks,
  ) {
    this.mayComeBack = new Set(untried.filter((gateway) => gateway.isNear));
  }

  async *[Symbol.asyncIterator](): AsyncGenerator<Gateway> {
    for (let next = this.untried[0]; next; next = this.untried[0]) {
      if (!next.isNear) {
        next = (await this.checks.readyAmong([...this.mayComeBack])) ?? next;
        this.mayComeBack.delete(next);
      }
      this.untried = this.untried.filter((gateway) => gateway !== next);
      yield next;
    }
  }

  /** The gateway is ready, and has refused only this call. */
  refusedBy(gateway: Gateway): void {
    this.mayComeBack.delete(gateway);
  }

  stayNear(): void {
    this.untried = this.untried.filter((gateway) => gateway.isNear);
  }
}

const MOST = 20_000;

/** The latest tokens with which a read was told of a loss, and whose read it was. */
export class RefusedTokens {
  private readonly refusals = new Set<string>();

  add(token: string, viewer = ""): void {
    this.refusals.add(`${viewer} ${token}`).add(` ${token}`);
    for (const oldest of this.refusals) {
      if (this.refusals.size <= MOST) {
        break;
      }
      this.refusals.delete(oldest);
    }
  }

  /** Without a viewer, anyone's read counts. */
  has(token: string, viewer = ""): boolean {
    return this.refusals.has(`${viewer} ${token}`);
  }
}

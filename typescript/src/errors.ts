export class FeedshiftError extends Error {
  override name = "FeedshiftError";
}

/** No gateway gave a final answer in time. A write may or may not be saved, and is safe to repeat. */
export class UnavailableError extends FeedshiftError {
  override name = "UnavailableError";
}

/** A gateway has refused the call, and would refuse it again. */
export class RefusedError extends FeedshiftError {
  override name = "RefusedError";

  constructor(
    readonly status: number,
    detail: string,
    /** The field, parameter or header at fault, or an empty text. */
    readonly field = "",
    /** Where the events with this fault stand among those that were passed, counted from 0. */
    readonly positions: readonly number[] = [],
    /** For a read's 409, the opaque text that `noteLossHeard` takes. Otherwise it is empty. */
    readonly lossReport = "",
  ) {
    super(detail);
  }

  /** The report says which token was refused, and after which restore. */
  ofLoss(token: string, history: string): RefusedError {
    return new RefusedError(this.status, this.message, this.field, [], `${token} ${history}`);
  }

  /** For an event whose type is valid, although the gateway has refused it. */
  ofOlderGateway(): RefusedError {
    const detail = `${this.message}, since this gateway runs an older release: finish the upgrade`;
    return new RefusedError(501, detail, this.field, this.positions);
  }

  /** The same refusal for other positions, since a gateway counts within its own request. */
  at(positions: readonly number[]): RefusedError {
    const detail = this.message.replace(/^event \d+/, `event ${positions[0]}`);
    return new RefusedError(this.status, detail, this.field, positions);
  }
}

export function conflict(): RefusedError {
  return new RefusedError(409, "this actor and id were saved before with other content", "id", [0]);
}

import type { Event, Id, PostId } from "./types.js";

/** An event as one line of a request. */
export interface Line {
  actor: string;
  millis: number;
  hasValidType: boolean;
  bytes: Uint8Array<ArrayBuffer>;
}

const UTF8 = new TextEncoder();
const ID_FIELDS = new Set(["id", "actor", "author", "restaurant", "user", "by"]);

/** The compiler keeps this complete. */
const TYPES: Record<Event["type"], true> = {
  review: true,
  photo: true,
  checkin: true,
  like: true,
  unlike: true,
  delete: true,
  edit: true,
  comment: true,
  hide: true,
  unhide: true,
  follow: true,
  unfollow: true,
  mute: true,
  unmute: true,
  block: true,
  unblock: true,
};

/** An id's one spelling. It throws for a number that may have lost digits, and so be another's. */
export function digits(id: Id, name = "an id"): string {
  if (typeof id === "number" && id > Number.MAX_SAFE_INTEGER) {
    throw new RangeError(`${name} is too large for a number: pass it as a string or a bigint`);
  }
  if (!/^\d+$/.test(String(id))) {
    throw new RangeError(`${name} must be an integer from 0 up`);
  }
  return BigInt(id).toString();
}

export function postKey(post: PostId): string {
  return `${digits(post.author, "author")}:${digits(post.id)}`;
}

export function joined(ids: readonly Id[] = []): string {
  return ids.map((id) => digits(id)).join(",");
}

export function lineOf(event: Event): Line {
  const json = JSON.stringify(event, (name, value) => {
    if (value === null || value === undefined) {
      return value;
    }
    if (name === "post") {
      return { author: value.author, id: value.id };
    }
    return ID_FIELDS.has(name) ? digits(value, name) : value;
  });
  const millis = new Date(event.time).getTime() || 0;
  const bytes = UTF8.encode(`${json}\n`);
  const hasValidType = TYPES[event.type] === true;
  return { actor: digits(event.actor, "actor"), millis, hasValidType, bytes };
}

/** A path with those of the parameters that have a value. */
export function withQuery(path: string, query: Record<string, unknown>): string {
  const parameters = Object.entries(query)
    .filter(([, value]) => value !== undefined && value !== null)
    .map(([name, value]) => [name, String(value)]);
  return `${path}?${new URLSearchParams(parameters)}`;
}

import { type Answer, SESSION_HEADER } from "./answer.js";
import { Comments } from "./comments.js";
import { digits, joined, lineOf, postKey, withQuery } from "./encoding.js";
import { conflict } from "./errors.js";
import { Feed } from "./feed.js";
import { HeldToken } from "./held-token.js";
import type { PageOptions, Query } from "./paging.js";
import { historyIn, type RefusedTokens } from "./refused-tokens.js";
import type { Transport } from "./transport.js";
import type {
  Comment,
  Counters,
  Entry,
  Event,
  Id,
  PostId,
  Rating,
  Receipt,
  Subjects,
  Totals,
  WatchedCounters,
} from "./types.js";
import { Users } from "./users.js";
import { type WatchedSession, watch } from "./watch.js";
import { MAX_EVENTS } from "./write-size.js";

export interface SessionOptions {
  /** The reader, who then sees their own writes at once, whichever session made them. */
  viewer?: Id;
  /** The {@link Session.token} to go on from, as the app has kept it. */
  token?: string | null;
  /** Gives each entry its `likers` and `liked`, and a post's counters `likers`. It needs the view `likes`. */
  includeLikes?: boolean;
  /** Gives each entry and each comment its number of `comments`. */
  includeComments?: boolean;
}

/** A cookie can hold anything, and the gateway must be the one to judge it. */
const SENDABLE = /^[!-~]{0,16000}$/;

/** A token with this many joined parts still fits in a cookie. */
const MOST_PARTS = 4;

export function held(token: string): HeldToken {
  return HeldToken.parse(SENDABLE.test(token) ? token : "damaged");
}

/**
 * A series of calls, each of which sees all that the earlier ones wrote or saw, in either data
 * center. Its calls take turns, so give each user their own.
 */
export class Session {
  private readonly viewer?: string;
  private readonly forEntries: Query;
  private readonly forCounters: Query;
  private state: HeldToken;
  private behind = 0;
  private lastCall: Promise<unknown> = Promise.resolve();
  private endedCalls = 0;

  constructor(
    private readonly transport: Transport,
    private readonly refused: RefusedTokens,
    { viewer, token, includeLikes, includeComments }: SessionOptions,
  ) {
    this.viewer = viewer === undefined ? undefined : digits(viewer, "viewer");
    this.forCounters = includeLikes ? { include: "likes" } : {};
    this.forEntries = includeComments
      ? { include: includeLikes ? "likes,comments" : "comments" }
      : this.forCounters;
    this.state = held(token ?? "");
  }

  /** The state of this session, which fits in a cookie. */
  get token(): string {
    return this.state.toString();
  }

  /** For how long the last read's data center had lacked the other's events. 0 if it was fresh. */
  get behindSeconds(): number {
    return this.behind;
  }

  /** Saves one event, and throws a `RefusedError` if it is invalid or in conflict. */
  async save(event: Event): Promise<void> {
    if ((await this.saveAll([event])).conflicts.length > 0) {
      throw conflict();
    }
  }

  /**
   * Saves events in their order, in as few requests as the limits and the link allow. If it throws,
   * earlier requests may be saved, and passing all the events again is safe.
   */
  async saveAll(events: readonly Event[]): Promise<Receipt> {
    const lines = events.map(lineOf);
    return this.inTurn(async () => {
      const total: Receipt = { saved: 0, duplicates: 0, conflicts: [] };
      let uncounted = 0;
      for (let first = 0; first < lines.length;) {
        const rest = lines.slice(first, first + MAX_EVENTS);
        const token = this.state;
        const origin = this.refused.origins.of(token);
        const header = [SESSION_HEADER, token.text] as const;
        const { answer, sent, savedEarlier } = await this.transport.writeFirst(rest, header);
        this.keepToken(token, answer);
        this.refused.origins.note(this.state, origin);
        const receipt = answer.receipt(rest, first);
        // What a refused attempt saved comes back as duplicates, in this request or a later one.
        uncounted += savedEarlier;
        const ownRepeats = Math.min(uncounted, receipt.duplicates);
        uncounted -= ownRepeats;
        total.saved += receipt.saved + ownRepeats;
        total.duplicates += receipt.duplicates - ownRepeats;
        total.conflicts.push(...receipt.conflicts);
        first += sent;
      }
      return total;
    });
  }

  /** The posts by a user and by everyone they follow. */
  homeFeed(user: Id, options?: PageOptions): Feed {
    return this.feed(`/v1/users/${digits(user)}/feed`, options, digits(user));
  }

  postsBy(user: Id, options?: PageOptions): Feed {
    return this.feed(`/v1/users/${digits(user)}/posts`, options);
  }

  restaurantFeed(restaurant: Id, options?: PageOptions): Feed {
    return this.feed(`/v1/restaurants/${digits(restaurant)}/feed`, options);
  }

  /** A post, or null if it is unknown, deleted or taken down. */
  async post(post: PostId): Promise<Entry | null> {
    return ifPost(await this.readOne(post));
  }

  /** The same for a comment. */
  async comment(comment: PostId): Promise<Comment | null> {
    const found = await this.readOne(comment);
    return found?.type === "comment" ? found : null;
  }

  /**
   * The comments on a post, or the direct replies to a comment. A page throws a `RefusedError` with
   * status 404 if the post is unknown, 410 if it is deleted, and 451 if it is taken down.
   */
  comments(post: PostId, options?: PageOptions): Comments {
    const path = `${pathOf(post)}/comments`;
    return new Comments((query) => this.read(path, { ...this.forEntries, ...query }), options);
  }

  /** Up to 200 posts from one snapshot, in the given order. One that is not shown is null. */
  async posts(posts: readonly PostId[]): Promise<(Entry | null)[]> {
    const keys = posts.map(postKey);
    const answer = await this.read("/v1/posts", { ...this.forEntries, ids: keys.join(",") });
    const found = answer.expect<{ posts: Record<string, Found> }>().posts;
    return keys.map((key) => ifPost(found[key] ?? null));
  }

  async rating(restaurant: Id): Promise<Rating> {
    return (await this.read(`/v1/restaurants/${digits(restaurant)}/rating`)).expect();
  }

  /** Whether a user now follows another. It includes that user's own writes. */
  async follows(user: Id, other: Id): Promise<boolean> {
    const path = `/v1/users/${digits(user)}/follows/${digits(other)}`;
    return (await this.read(path)).expect<{ follows: boolean }>().follows;
  }

  /** The counters of up to 500 subjects in all, from one snapshot. */
  async counters(subjects: Subjects): Promise<Counters> {
    return (await this.read("/v1/counters", this.queryOf(subjects))).expect();
  }

  /** The same counters at once and after each change, until the loop is left or the signal fires. */
  watchCounters(subjects: Subjects, signal?: AbortSignal): AsyncGenerator<WatchedCounters, void> {
    const url = withQuery("/v1/counters", { ...this.queryOf(subjects), viewer: this.viewer });
    const session: WatchedSession = {
      endedCalls: () => this.endedCalls,
      tokenAfterEarlierCalls: () => this.lastCall.then(() => this.state),
      throwUnlessOutdated: (sent, answer) => this.throwUnlessOutdated(sent, answer),
      saw: (included, id) => this.saw(included, id, url),
    };
    return watch(this.transport, url, session, signal);
  }

  /** The users who like a post now. It needs the view `likes`. */
  likers(post: PostId, options?: PageOptions): Users {
    return this.users(`${pathOf(post)}/likers`, options);
  }

  /** This and the next two need the view `graph`. */
  followers(user: Id, options?: PageOptions): Users {
    return this.users(`/v1/users/${digits(user)}/followers`, options);
  }

  following(user: Id, options?: PageOptions): Users {
    return this.users(`/v1/users/${digits(user)}/following`, options);
  }

  /** The users whom a user has muted, with that user's own writes. */
  mutes(user: Id, options?: PageOptions): Users {
    return this.users(`/v1/users/${digits(user)}/mutes`, options);
  }

  /** The same for those whom the user has blocked. */
  blocks(user: Id, options?: PageOptions): Users {
    return this.users(`/v1/users/${digits(user)}/blocks`, options);
  }

  async totals(subjects: { users?: readonly Id[]; restaurants?: readonly Id[] }): Promise<Totals> {
    const query = { users: joined(subjects.users), restaurants: joined(subjects.restaurants) };
    return (await this.read("/v1/totals", query)).expect();
  }

  private async readOne(post: PostId): Promise<Found> {
    const answer = await this.read(pathOf(post), this.forEntries);
    return answer.saysPostIsAbsent() ? null : answer.expect();
  }

  private queryOf(subjects: Subjects): Query {
    return {
      users: joined(subjects.users),
      restaurants: joined(subjects.restaurants),
      posts: subjects.posts?.map(postKey).join(","),
      ...this.forCounters,
    };
  }

  private feed(path: string, options?: PageOptions, owner?: string): Feed {
    return new Feed((query) => this.read(path, { ...this.forEntries, ...query }, owner), options);
  }

  private users(path: string, options?: PageOptions): Users {
    return new Users((query) => this.read(path, query), options);
  }

  /** The owner is that of a home feed, who may be presumed to be its reader. */
  private read(path: string, query: Query = {}, owner?: string): Promise<Answer> {
    const url = withQuery(path, { ...query, viewer: this.viewer });
    return this.inTurn(async () => {
      const sent = this.state;
      const origin = this.refused.origins.of(sent);
      const answer = await this.transport.read(url, sent.text);
      this.behind = answer.seconds("Feedshift-Behind");
      return this.take(sent, origin, answer, owner);
    });
  }

  /** Goes on with a read's token, and throws if the read has told of a loss. */
  private take(sent: HeldToken, origin: string, answer: Answer, owner?: string): Answer {
    this.keepToken(sent, answer);
    if (answer.status !== 409) {
      this.refused.origins.note(this.state, origin);
      return answer;
    }
    if (this.viewer !== undefined) {
      this.refused.add(sent, this.viewer, answer.headers);
    } else {
      this.refused.presume(sent, owner, answer.headers);
    }
    throw answer.refusal().ofLoss(`${sent}`, historyIn(answer.headers));
  }

  private throwUnlessOutdated(sent: HeldToken, answer: Answer): void {
    if (answer.refusal().field !== SESSION_HEADER) {
      throw answer.refusal();
    }
    if (sent.text === this.state.text) {
      throw this.take(sent, this.refused.origins.of(sent), answer).refusal();
    }
  }

  /**
   * Takes in a watch's event. If many watches have joined their ids to the token, a plain read of
   * the watch's URL first has a gateway make one token of them.
   */
  private async saw(included: string, id: string, url: string): Promise<void> {
    if (this.join(included, id, MOST_PARTS)) {
      return;
    }
    await this.afterEarlierCalls(async () => {
      if (!this.join(included, id, MOST_PARTS)) {
        const sent = this.state;
        const origin = this.refused.origins.of(sent);
        this.take(sent, origin, await this.transport.read(url, sent.text)).expect();
        this.join(included, id, Infinity);
      }
    });
  }

  private join(included: string, id: string, mostParts: number): boolean {
    const token = this.state.renewed(included, id);
    if (token.parts > mostParts) {
      return false;
    }
    this.refused.origins.note(token, this.refused.origins.of(this.state));
    this.state = token;
    return true;
  }

  /** Runs a read or a write of the app's. */
  private inTurn<T>(call: () => Promise<T>): Promise<T> {
    return this.afterEarlierCalls(() =>
      call().finally(() => {
        this.endedCalls++;
      }),
    );
  }

  /** Only a gateway can merge tokens, so each call must start from the last one's. */
  private afterEarlierCalls<T>(call: () => Promise<T>): Promise<T> {
    const outcome = this.lastCall.then(call);
    this.lastCall = outcome.catch(() => {});
    return outcome;
  }

  private keepToken(sent: HeldToken, answer: Answer): void {
    const newer = answer.headers.get(SESSION_HEADER);
    this.state = newer === null ? this.state : this.state.renewed(sent.text, newer);
  }
}

/** What the cluster has under a post's identity. */
type Found = Entry | (Comment & { type: "comment" }) | null;

function ifPost(found: Found): Entry | null {
  return found?.type === "comment" ? null : found;
}

function pathOf(post: PostId): string {
  return `/v1/users/${digits(post.author)}/posts/${digits(post.id)}`;
}

import type { Answer } from "./answer.js";
import type { FeedOptions, Query } from "./feed.js";
import type { UserItem, UserPage } from "./types.js";

/** A list of users, newest first. Iterating over it fetches each page when it is needed. */
export class Users implements AsyncIterable<UserItem> {
  constructor(
    private readonly read: (query: Query) => Promise<Answer>,
    private readonly options: FeedOptions = {},
  ) {}

  /** The first page, or the one at a cursor from {@link UserPage.next}. */
  async page(cursor?: string | null): Promise<UserPage> {
    return (await this.read({ cursor, limit: this.options.pageSize })).expect();
  }

  async *[Symbol.asyncIterator](): AsyncGenerator<UserItem> {
    let cursor: string | null = null;
    do {
      const page: UserPage = await this.page(cursor);
      yield* page.items;
      cursor = page.next;
    } while (cursor);
  }
}

import { Paged } from "./paging.js";
import type { UserItem, UserPage } from "./types.js";

/** A list of users. Iterating over it fetches each page when it is needed. */
export class Users extends Paged<UserPage> implements AsyncIterable<UserItem> {
  async *[Symbol.asyncIterator](): AsyncGenerator<UserItem> {
    for await (const page of this.pages()) {
      yield* page.items;
    }
  }
}

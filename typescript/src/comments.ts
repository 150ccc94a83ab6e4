import { Paged } from "./paging.js";
import type { Comment, CommentPage } from "./types.js";

/** The comments on a post, newest first. Iterating over it fetches each page when it is needed. */
export class Comments extends Paged<CommentPage> implements AsyncIterable<Comment> {
  async *[Symbol.asyncIterator](): AsyncGenerator<Comment> {
    for await (const page of this.pages()) {
      yield* page.items;
    }
  }
}

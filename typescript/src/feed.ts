import { RefusedError } from "./errors.js";
import { Paged } from "./paging.js";
import type { Entry, Page } from "./types.js";

export interface Refresh {
  /** What has entered the feed, newest first. Merge it into the screen by that order. */
  entries: Entry[];
  /** What to keep for the next refresh. */
  top?: string;
  /** If the old top was of no more use, the feed's first page. It then replaces the screen. */
  reloaded?: Page;
}

/** A feed, newest first. Iterating over it fetches each page when it is needed. */
export class Feed extends Paged<Page> implements AsyncIterable<Entry> {
  /** Reads all that has entered the feed since a {@link Page.top}. Even an empty feed has one. */
  async refresh(top: string | undefined): Promise<Refresh> {
    const pages: Page[] = [];
    try {
      for await (const page of this.pages({ newer_than: top })) {
        pages.push(page);
      }
    } catch (error) {
      if (!(error instanceof RefusedError && error.status === 410)) {
        throw error;
      }
      const reloaded = await this.page();
      return { entries: reloaded.entries, top: reloaded.top, reloaded };
    }
    return { entries: pages.flatMap((page) => page.entries), top: pages[0]?.top ?? top };
  }

  async *[Symbol.asyncIterator](): AsyncGenerator<Entry> {
    for await (const page of this.pages()) {
      yield* page.entries;
    }
  }
}

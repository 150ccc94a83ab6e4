import type { Answer } from "./answer.js";
import { RefusedError } from "./errors.js";
import type { Entry, Page } from "./types.js";

export type Query = Record<string, string | number | null | undefined>;

export interface FeedOptions {
  /** From 1 to 200 entries. The default is 50. */
  pageSize?: number;
}

export interface Refresh {
  /** What has entered the feed, newest first. Merge it into the screen by that order. */
  entries: Entry[];
  /** What to keep for the next refresh. */
  top?: string;
  /** If the old top was of no more use, the feed's first page. It then replaces the screen. */
  reloaded?: Page;
}

/** A feed, newest first. Iterating over it fetches each page when it is needed. */
export class Feed implements AsyncIterable<Entry> {
  constructor(
    private readonly read: (query: Query) => Promise<Answer>,
    private readonly options: FeedOptions = {},
  ) {}

  /** The first page, or the one at a cursor from {@link Page.next}. */
  page(cursor?: string | null): Promise<Page> {
    return this.fetch({ cursor });
  }

  /** Reads all that has entered the feed since a {@link Page.top}. An empty feed had no top. */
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
    for await (const page of this.pages({})) {
      yield* page.entries;
    }
  }

  private async *pages(query: Query): AsyncGenerator<Page> {
    let cursor: string | null = null;
    do {
      const page: Page = await this.fetch({ ...query, cursor });
      yield page;
      cursor = page.next;
    } while (cursor);
  }

  private async fetch(query: Query): Promise<Page> {
    return (await this.read({ ...query, limit: this.options.pageSize })).expect();
  }
}

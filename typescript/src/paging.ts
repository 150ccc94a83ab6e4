import type { Answer } from "./answer.js";

export type Query = Record<string, string | number | null | undefined>;

export interface PageOptions {
  /** From 1 to 200. The default is 50. */
  pageSize?: number;
}

/** Something that is read a page at a time, newest first. */
export class Paged<P extends { next: string | null }> {
  constructor(
    private readonly read: (query: Query) => Promise<Answer>,
    private readonly options: PageOptions = {},
  ) {}

  /** The first page, or the one at the cursor that an earlier page gave as its `next`. */
  page(cursor?: string | null): Promise<P> {
    return this.fetch({ cursor });
  }

  protected async *pages(query: Query = {}): AsyncGenerator<P> {
    let cursor: string | null = null;
    do {
      const page: P = await this.fetch({ ...query, cursor });
      yield page;
      cursor = page.next;
    } while (cursor);
  }

  private async fetch(query: Query): Promise<P> {
    return (await this.read({ ...query, limit: this.options.pageSize })).expect();
  }
}

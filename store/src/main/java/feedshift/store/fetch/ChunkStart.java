package feedshift.store.fetch;

import feedshift.core.api.LogApi;

/** Names a chunk of a replay. */
record ChunkStart(int partition, LogApi.Place from) {
  static ChunkStart of(LogApi.ChangesQuery query) {
    return new ChunkStart(query.partition(), query.from());
  }
}

package feedshift.views.feeds;

/** The keys of all of a chunk's entries. The compiler turns loops over them into vector code. */
final class ChunkKeys {
  final long[] times = new long[Chunk.MOST_LEAN_ENTRIES];
  final long[] ids = new long[Chunk.MOST_LEAN_ENTRIES];
  final long[] authors = new long[Chunk.MOST_LEAN_ENTRIES];

  /** Each of the authors once, while they are read. */
  final long[] listedAuthors = new long[Chunk.MOST_ENTRIES];

  int count;
}

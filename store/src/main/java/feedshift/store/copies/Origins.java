package feedshift.store.copies;

import feedshift.core.api.ControlApi;
import feedshift.runtime.Codec;
import feedshift.runtime.Disk;
import feedshift.runtime.SmallFile;

/** A copy's {@link ControlApi.CopyReport#origins}, as a file in its folder. A replay has none. */
public record Origins(int[] nodes) {
  private static final String NAME = "origins";
  private static final int VERSION = 1;
  private static final Codec<Origins> CODEC = Codec.of(Origins.class);

  static int[] readFrom(Disk shard) {
    Origins saved = new SmallFile<>(shard, NAME, VERSION, CODEC).read();
    return saved == null ? new int[0] : saved.nodes();
  }

  public void writeTo(Disk shard) {
    new SmallFile<>(shard, NAME, VERSION, CODEC).replaceDurably(this);
  }

  /** It needs no sync, since a file that comes back only costs the copy its own vote. */
  static void deleteFrom(Disk shard) {
    shard.delete(NAME);
  }
}

package feedshift.cli.transfer;

import feedshift.core.event.Event;
import feedshift.gateway.parse.ErasedEvents;
import feedshift.runtime.Bytes;
import feedshift.runtime.SecretHash;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;

/**
 * Finds the events of an input that are refused because of its other events: a second content of an
 * identity, and an erased event without its delete. The input may be far larger than memory, so the
 * identities are hashed into temporary files, which are sorted one at a time.
 */
final class InputIdentities implements Closeable {
  private static final int FILES = 256;
  private static final Comparator<Use> BY_IDENTITY =
      Comparator.comparingLong(Use::actor).thenComparingLong(Use::id);

  private enum Kind {
    APP_CONTENT,
    EXPORTED_CONTENT,
    DELETE_OF,
    ERASED_TEXT_OF
  }

  private static final Kind[] KINDS = Kind.values();

  /** What the event at a place says about an identity. {@code file} is an index of the names. */
  private record Use(
      long actor, long id, Kind kind, long contentHash, int file, long line, long element) {
    void writeTo(DataOutputStream out) throws IOException {
      out.writeLong(actor);
      out.writeLong(id);
      out.writeByte(kind.ordinal());
      out.writeLong(contentHash);
      out.writeInt(file);
      out.writeLong(line);
      out.writeLong(element);
    }

    static Use readFrom(DataInputStream in) throws IOException {
      return new Use(
          in.readLong(),
          in.readLong(),
          KINDS[in.readByte()],
          in.readLong(),
          in.readInt(),
          in.readLong(),
          in.readLong());
    }
  }

  private final boolean goesOn;
  private final Spool[] spools = Stream.generate(Spool::new).limit(FILES).toArray(Spool[]::new);
  private final int[] counts = new int[FILES];
  private final List<String> fileNames = new ArrayList<>();

  /** Few accounts are closed, so these stay in memory. */
  private final LongSet closed = SecretHash.newSet();

  /** If the input {@code goesOn} from earlier exports, deletes and rivals may be in those. */
  InputIdentities(boolean goesOn) {
    this.goesOn = goesOn;
  }

  void noteContent(long actor, long id, long contentHash, InputEvent at) {
    add(
        actor,
        id,
        Rivals.isExported(at) ? Kind.EXPORTED_CONTENT : Kind.APP_CONTENT,
        contentHash,
        at);
  }

  void noteDelete(long author, long post, InputEvent at) {
    add(author, post, Kind.DELETE_OF, 0, at);
  }

  void noteClose(long actor) {
    closed.add(actor);
  }

  void noteErased(long author, long post, InputEvent at) {
    add(author, post, Kind.ERASED_TEXT_OF, 0, at);
  }

  /** Gives each refused event's place, with the reason. */
  void findRefused(BiConsumer<InputEvent, String> onRefused) throws IOException {
    for (int file = 0; file < FILES; file++) {
      DataInputStream in = spools[file].fromStart();
      List<Use> uses = new ArrayList<>(counts[file]);
      while (uses.size() < counts[file]) {
        uses.add(Use.readFrom(in));
      }
      // The sort is stable, so each identity's uses stay in the order of the input.
      uses.sort(BY_IDENTITY);
      for (int from = 0, to = 1; from < uses.size(); to++) {
        if (to == uses.size() || BY_IDENTITY.compare(uses.get(from), uses.get(to)) != 0) {
          findConflicts(uses.subList(from, to), onRefused);
          findLackingDeletes(uses.subList(from, to), onRefused);
          from = to;
        }
      }
    }
  }

  /** The first content is saved, and the others only as {@link Rivals}. */
  private void findConflicts(List<Use> uses, BiConsumer<InputEvent, String> onRefused) {
    List<Use> contents =
        uses.stream()
            .filter(use -> use.kind == Kind.APP_CONTENT || use.kind == Kind.EXPORTED_CONTENT)
            .toList();
    if (contents.size() < 2) {
      return;
    }
    Use first = contents.getFirst();
    boolean takesRivals =
        goesOn
            || contents.stream()
                .anyMatch(use ->
                    use.kind == Kind.EXPORTED_CONTENT && use.contentHash == first.contentHash);
    Set<Long> saved = new HashSet<>(Set.of(first.contentHash));
    for (Use use : contents) {
      if (takesRivals && use.kind == Kind.EXPORTED_CONTENT && saved.size() < Event.MOST_CONTENTS) {
        saved.add(use.contentHash);
      } else if (!saved.contains(use.contentHash)) {
        onRefused.accept(
            placeOf(use),
            "its (actor, id) is that of line " + placeOf(first).place() + ", with other content");
      }
    }
  }

  private void findLackingDeletes(List<Use> uses, BiConsumer<InputEvent, String> onRefused) {
    if (!goesOn
        && !closed.contains(uses.getFirst().actor)
        && uses.stream().noneMatch(use -> use.kind == Kind.DELETE_OF)) {
      uses.stream()
          .filter(use -> use.kind == Kind.ERASED_TEXT_OF)
          .forEach(use -> onRefused.accept(placeOf(use), ErasedEvents.LACKS_DELETE));
    }
  }

  private InputEvent placeOf(Use use) {
    return new InputEvent(fileNames.get(use.file), use.line, use.element, new byte[0]);
  }

  private void add(long actor, long id, Kind kind, long contentHash, InputEvent at) {
    if (fileNames.isEmpty() || !fileNames.getLast().equals(at.file())) {
      fileNames.add(at.file());
    }
    int file = Math.floorMod(Bytes.mix(actor, id), FILES);
    try {
      new Use(actor, id, kind, contentHash, fileNames.size() - 1, at.line(), at.element())
          .writeTo(spools[file].out());
    } catch (IOException e) {
      throw Spool.unwritable(e);
    }
    counts[file]++;
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(spools);
  }
}

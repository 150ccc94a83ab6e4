package feedshift.views.optional;

import feedshift.core.api.LogApi.Place;
import feedshift.core.config.Dc;
import feedshift.core.config.Sharding;
import feedshift.core.config.View;
import feedshift.core.event.EventView;
import feedshift.core.event.PostState;
import feedshift.runtime.ByteWriter;
import feedshift.views.changes.ChangeSet;
import feedshift.views.directory.DirectoryCloses;
import feedshift.views.directory.DirectoryReader;
import feedshift.views.directory.PostRecord;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Sorts what a range's events tell one view by shard, on a log node. A view's slice is a plain
 * series of changes, each after the id of its {@link Part}.
 */
public final class ViewChanges {
  private final View view;
  private final Derivation derivation;
  private final Sharding sharding;
  private final Place end;
  private final DirectoryCloses closes;
  private final DirectoryReader follows;
  private final List<Long2ObjectMap<List<PostRecord>>> siblingsByStream;
  private final ByteWriter[] slices;

  /** Where the event that is being derived lies. */
  private Dc stream = Dc.EAST;

  private long offset;

  /** For a directory that holds the follows too. */
  public ViewChanges(
      View view, Sharding sharding, DirectoryReader directory, Place from, Place to) {
    this(view, sharding, directory, directory, from, to);
  }

  /** Takes directories that cover the range's end. It reads the one of follows only for a close. */
  public ViewChanges(
      View view,
      Sharding sharding,
      DirectoryReader directory,
      DirectoryReader follows,
      Place from,
      Place to) {
    this.follows = follows;
    closes = new DirectoryCloses(directory, from, to);
    this.view = view;
    this.sharding = sharding;
    derivation = Derivation.of(view);
    end = to;
    siblingsByStream =
        Arrays.stream(Dc.values())
            .map(dc -> directory.read(posts -> posts.siblings(dc, from, to)))
            .toList();
    slices = new ByteWriter[sharding.count()];
    Arrays.setAll(slices, _ -> new ByteWriter(0));
  }

  /** Adds one of the range's events. */
  public void add(EventView event, Dc stream, long offset) {
    this.stream = stream;
    this.offset = offset;
    derivation.derive(event, this);
  }

  /** Begins a change to a part, in the shard of a user or restaurant. */
  ByteWriter to(Part part, long subject) {
    return slices[view.shardOf(subject, sharding)].putByte(part.id());
  }

  /**
   * For the post or delete that is being derived, the posts of that identity which have been
   * deleted, or have lost to a rival, by the range's end. None of those is ever shown again.
   */
  List<PostRecord> hiddenPosts(EventView event) {
    List<PostRecord> siblings = siblingsByStream.get(stream.ordinal()).get(offset);
    if (siblings == null) {
      return List.of();
    }
    PostRecord shown = PostRecord.shown(siblings, PostState.postId(event), end);
    return siblings.stream()
        .filter(post -> !post.isDelete() && !post.isComment() && post.isInside(end))
        .filter(post -> shown == null || shown.contentHash() != post.contentHash())
        .toList();
  }

  /** Whether the range's end holds a close of the actor's account. */
  boolean isClosed(long actor) {
    return closes.isClosed(actor);
  }

  /** For the close that is being derived, gives the posts and the follows that it ends. */
  void close(long actor, Consumer<PostRecord> onPost, LongConsumer onFollowed) {
    List<PostRecord> shown = closes.take(actor, stream, offset);
    if (shown != null) {
      shown.stream().filter(record -> !record.isComment()).forEach(onPost);
      closes.followedBy(actor, follows).forEach(onFollowed);
    }
  }

  public ChangeSet finish() {
    return new ChangeSet(
        new byte[0], Arrays.stream(slices).map(ByteWriter::toArray).toArray(byte[][]::new));
  }
}

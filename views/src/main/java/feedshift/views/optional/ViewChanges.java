package feedshift.views.optional;

import feedshift.core.api.LogApi.Place;
import feedshift.core.api.ViewApi;
import feedshift.core.config.Dc;
import feedshift.core.config.Sharding;
import feedshift.core.config.View;
import feedshift.core.event.EventView;
import feedshift.core.event.PostState;
import feedshift.runtime.ByteWriter;
import feedshift.views.changes.ChangeSet;
import feedshift.views.directory.PostDirectory;
import feedshift.views.directory.PostRecord;
import feedshift.views.directory.RangeSiblings;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Sorts what a range's events tell one view by shard, on a log node. A view's slice is a plain
 * series of changes, each after the id of its {@link Part}.
 */
public final class ViewChanges {
  private final View view;
  private final OwnerHash owners;
  private final Derivation derivation;
  private final Sharding sharding;
  private final Place start;
  private final Place end;
  private final List<Long2ObjectMap<List<PostRecord>>> siblingsByStream;
  private final ByteWriter[] slices;

  /** Where the event that is being derived lies. */
  private Dc stream = Dc.EAST;

  private long offset;

  /** Takes a directory that covers the range's end. It is not used afterwards. */
  public ViewChanges(
      ViewApi.Edition edition, Sharding sharding, PostDirectory directory, Place from, Place to) {
    this(edition, sharding, from, directory.siblingsWithin(from, to, Long.MAX_VALUE));
  }

  /** For the range that ends where the siblings do. */
  public ViewChanges(
      ViewApi.Edition edition, Sharding sharding, Place from, RangeSiblings siblings) {
    view = edition.view();
    owners = new OwnerHash(edition.key());
    this.sharding = sharding;
    derivation = Derivation.of(view);
    start = from;
    end = siblings.to();
    siblingsByStream = siblings.byStream();
    slices = new ByteWriter[sharding.count()];
    Arrays.setAll(slices, _ -> new ByteWriter(0));
  }

  /** Adds one of the range's events. */
  public void add(EventView event, Dc stream, long offset) {
    this.stream = stream;
    this.offset = offset;
    derivation.derive(event, this);
  }

  OwnerHash owners() {
    return owners;
  }

  /** Begins a change to a part, in the shard of a user or restaurant. */
  ByteWriter to(Part part, long subject) {
    return slices[view.shardOf(subject, sharding)].putByte(part.id());
  }

  /**
   * For the event that is being derived, the posts of that identity which have been deleted, or
   * have lost to a rival, by the range's end. None of those is ever shown again.
   */
  List<PostRecord> endedPosts(EventView event) {
    List<PostRecord> siblings = siblingsByStream.get(stream.ordinal()).get(offset);
    if (siblings == null) {
      return List.of();
    }
    PostRecord shown = PostRecord.undeleted(siblings, PostState.postId(event), end);
    return siblings.stream()
        .filter(post -> post.isPost() && post.isInside(end))
        .filter(post -> shown == null || shown.contentHash() != post.contentHash())
        .toList();
  }

  /**
   * For one of a post's events in the range, each content of that post which is taken down at just
   * one of the range's two ends. For the other events it is empty.
   */
  List<PostRecord> toggledPosts(EventView event) {
    List<PostRecord> siblings = siblingsByStream.get(stream.ordinal()).get(offset);
    if (siblings == null || !PostRecord.isFirstInRange(siblings, stream, offset, start, end)) {
      return List.of();
    }
    Map<Long, PostRecord> toggled = hiddenAt(start, siblings, event);
    hiddenAt(end, siblings, event)
        .forEach((content, post) -> toggled.merge(content, post, (_, _) -> null));
    return List.copyOf(toggled.values());
  }

  /** By the hash of their content, so that twins count once. */
  private static Map<Long, PostRecord> hiddenAt(
      Place place, List<PostRecord> siblings, EventView event) {
    Map<Long, PostRecord> posts = new TreeMap<>();
    if (PostRecord.isHidden(siblings, PostState.postId(event), place)) {
      siblings.stream()
          .filter(post -> post.isPost() && post.isInside(place))
          .forEach(post -> posts.put(post.contentHash(), post));
    }
    return posts;
  }

  public ChangeSet finish() {
    return new ChangeSet(
        new byte[0], Arrays.stream(slices).map(ByteWriter::toArray).toArray(byte[][]::new));
  }
}

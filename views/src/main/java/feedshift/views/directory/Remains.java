package feedshift.views.directory;

import feedshift.core.api.LogApi.Place;
import feedshift.engine.Snapshot;
import feedshift.runtime.SecretHash;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an account has at a place in the log that a close must delete.
 *
 * @param ids those of its undeleted posts and comments, and of any that only an edit has named
 * @param shown the posts and comments that are in feeds and lists
 * @param hidden those that are taken down
 */
public record Remains(LongList ids, List<PostRecord> shown, List<PostRecord> hidden) {
  /** It stops soon after it has found more than {@code most} ids. */
  static Remains of(PostDirectory directory, long author, Place place, int most) {
    Snapshot snapshot = directory.snapshot();
    Remains remains = new Remains(new LongArrayList(), new ArrayList<>(), new ArrayList<>());
    RowWalk posts = new RowWalk(snapshot, DirectoryTables.BY_TIME, author, 0);
    while (remains.ids.size() <= most && posts.next()) {
      posts.forEachPost(siblings -> {
        PostRecord post = PostRecord.undeleted(siblings, siblings.getFirst().id(), place);
        // A rival of another time is in the cell too, but is listed from a cell of its own.
        if (post != null && post.isPost() && post.time() == DirectoryTables.timeOf(posts.column)) {
          remains.add(post.id(), post, Takedowns.withDeciders(snapshot, siblings, place), place);
        }
      });
    }
    LongSet seen = SecretHash.newSet();
    RowWalk others = new RowWalk(snapshot, DirectoryTables.EDITS, author, 0);
    while (remains.ids.size() <= most && others.next()) {
      long id = others.records.getFirst().id();
      if (others.records.getFirst().isInside(place) && !seen.contains(id)) {
        List<PostRecord> siblings = directory.recordsOf(author, id);
        PostRecord comment = PostRecord.undeleted(siblings, id, place);
        if (comment == null ? !PostRecord.isDeleted(siblings, id, place) : !comment.isPost()) {
          seen.add(id);
          remains.add(id, comment, Takedowns.withDeciders(snapshot, siblings, place), place);
        }
      }
    }
    return remains;
  }

  private void add(long id, @Nullable PostRecord post, List<PostRecord> siblings, Place place) {
    ids.add(id);
    if (post != null) {
      (PostRecord.isHidden(siblings, id, place) ? hidden : shown).add(post);
    }
  }
}

package feedshift.views.changes;

import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.views.directory.PostRecord;

/**
 * A post that enters or leaves a restaurant's feed. Its time travels as the step from the one
 * before, so one of these writes or reads a section from its start.
 */
public final class RestaurantChange {
  public long restaurant;
  public long author;
  public long time;
  public long id;

  /** 0 unless the post is a review. */
  public int rating;

  public boolean isRemoval;

  void write(long author, PostRecord post, boolean isRemoval, ByteWriter out) {
    out.putLong(post.subject()).putLong(author).putLong(post.id());
    out.putSignedVarLong(post.time() - time).putByte(post.rating() << 1 | (isRemoval ? 1 : 0));
    time = post.time();
  }

  /** Moves to the section's next change. False at its end. */
  public boolean next(ByteReader in) {
    if (!in.hasRemaining()) {
      return false;
    }
    restaurant = in.getLong();
    author = in.getLong();
    id = in.getLong();
    time += in.getSignedVarLong();
    int ratingAndSign = in.getByte();
    rating = ratingAndSign >>> 1;
    isRemoval = (ratingAndSign & 1) != 0;
    return true;
  }
}

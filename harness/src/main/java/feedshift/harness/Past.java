package feedshift.harness;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The posts, likes and follows of a workload's history, for comparisons that load other stores with
 * them. Users, restaurants and the events of each part are numbered from 0.
 */
public final class Past {
  /** A kind of event. */
  public enum Part {
    POSTS,
    LIKES,
    FOLLOWS
  }

  /** A post's content. Its rating is 0 unless it is a review. */
  public record Post(
      long id,
      int author,
      int restaurant,
      long time,
      String type,
      int rating,
      String text,
      @Nullable String url) {}

  private final Workload workload;

  /** Takes the size as a fraction of full scale. */
  public Past(long seed, double fraction) {
    workload = new Workload(seed, Scale.ofFraction(fraction), List.of());
  }

  public int users() {
    return workload.scale().users();
  }

  /** Only the users below this number post and read. */
  public int actives() {
    return workload.scale().actives();
  }

  public int restaurants() {
    return workload.scale().restaurants();
  }

  public int count(Part part) {
    return (int) workload.inHistory(kindOf(part));
  }

  public long userId(int user) {
    return workload.userId(user);
  }

  public long restaurantId(int restaurant) {
    return workload.restaurantId(restaurant);
  }

  public Post post(int post) {
    long id = workload.eventId(Kind.POST, post);
    Counter type = workload.counter(Kind.POST, post);
    return new Post(
        id,
        workload.actor(Kind.POST, post),
        workload.subject(Kind.POST, post),
        workload.time(Kind.POST, post),
        type.eventType(),
        type == Counter.REVIEWS ? workload.rating(post) : 0,
        workload.text(Kind.POST, post),
        type == Counter.PHOTOS ? EventWriter.PHOTO_URL + id : null);
  }

  public int likedPost(int like) {
    return workload.subject(Kind.LIKE, like);
  }

  public int follower(int follow) {
    return workload.actor(Kind.FOLLOW, follow);
  }

  public int followed(int follow) {
    return workload.subject(Kind.FOLLOW, follow);
  }

  /** The events in a range of a part that are at home in one data center, as lines of JSON. */
  public byte[] lines(Part part, int dc, int from, int to) {
    EventWriter writer = new EventWriter(workload);
    for (int number = from + (from + dc) % 2; number < to; number += 2) {
      writer.write(dc, Mix.HISTORY.positionOf(kindOf(part), number / 2));
    }
    return writer.take();
  }

  private static Kind kindOf(Part part) {
    return switch (part) {
      case POSTS -> Kind.POST;
      case LIKES -> Kind.LIKE;
      case FOLLOWS -> Kind.FOLLOW;
    };
  }
}

package feedshift.client;

/** A post, by the actor and id of the event that made it. */
public record PostId(long author, long id) {
  @Override
  public String toString() {
    return author + ":" + id;
  }
}

package feedshift.harness.history;

/** Names an event, and so also a post. */
record Identity(long actor, long id) {
  String path() {
    return "/v1/users/" + actor + "/posts/" + id;
  }

  @Override
  public String toString() {
    return actor + ":" + id;
  }
}

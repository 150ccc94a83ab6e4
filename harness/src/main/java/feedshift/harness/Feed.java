package feedshift.harness;

/** One feed, named by its owner's number. */
record Feed(Feed.Of of, int owner) {
  enum Of {
    HOME,
    AUTHOR,
    RESTAURANT
  }

  String path(Workload workload) {
    return switch (of) {
      case HOME -> "/v1/users/" + workload.userId(owner) + "/feed";
      case AUTHOR -> "/v1/users/" + workload.userId(owner) + "/posts";
      case RESTAURANT -> "/v1/restaurants/" + workload.restaurantId(owner) + "/feed";
    };
  }
}

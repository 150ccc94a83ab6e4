package feedshift.gateway;

/** The keys that a query needs, and how their values become its response. */
interface Answer {
  Values values();

  /** Call once the values are filled. The response's body may be a view of {@code json}. */
  Response toResponse(JsonOut json);
}

package feedshift.gateway.query;

import feedshift.core.api.ViewApi;
import feedshift.core.event.Restrictions;
import feedshift.core.feed.FeedKind;
import feedshift.gateway.http.Decimals;
import feedshift.gateway.http.Problem;
import feedshift.gateway.node.RefreshClock;
import feedshift.gateway.node.Session;
import feedshift.gateway.token.Cursor;
import feedshift.gateway.token.ListCursor;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A read's query string. Each method throws a {@link Problem} for a bad value. */
public final class Parameters {
  public static final List<String> NONE = List.of();
  public static final List<String> READ = List.of("viewer");
  public static final List<String> PAGE =
      List.of("limit", "cursor", "newer_than", "viewer", "include", "gather");
  public static final List<String> POST = List.of("viewer", "include");
  public static final List<String> LIST = List.of("limit", "cursor", "viewer");
  public static final List<String> COMMENTS = List.of("limit", "cursor", "viewer", "include");
  public static final List<String> TOTALS = List.of("users", "restaurants", "viewer");
  public static final List<String> COUNTS =
      List.of("users", "restaurants", "posts", "viewer", "include");
  public static final List<String> POST_BATCH = List.of("ids", "viewer", "include");
  public static final List<String> ADMIN = List.of("dc");

  static final int DEFAULT_LIMIT = 50;
  private static final int MAX_NAME_SHOWN = 64;
  private static final int MAX_LIMIT = 200;
  private static final int MAX_SUBJECTS = 500;

  private final Map<String, List<String>> values;

  public Parameters(Map<String, List<String>> values) {
    this.values = values;
  }

  /** Refuses any parameter that the route does not take, or that is given more than once. */
  public void allowOnly(List<String> names) {
    values.forEach((name, given) -> {
      if (!names.contains(name)) {
        throw Problem.invalid(
            name.length() > MAX_NAME_SHOWN ? name.substring(0, MAX_NAME_SHOWN) + "..." : name,
            "is not a query parameter of this call, which takes "
                + (names.isEmpty() ? "none" : String.join(", ", names)));
      }
      if (given.size() > 1) {
        throw Problem.invalid(name, "is given twice");
      }
    });
  }

  public long viewer() {
    String viewer = single("viewer");
    return viewer == null ? Session.NOBODY : Decimals.id("viewer", viewer);
  }

  public long integer(String name, long least, long most, long ifAbsent) {
    String text = single(name);
    if (text == null) {
      return ifAbsent;
    }
    long value = Decimals.parse(text);
    if (value < least || value > most) {
      throw Problem.invalid(name, "must be an integer from " + least + " to " + most);
    }
    return value;
  }

  public @Nullable String dc() {
    return single("dc");
  }

  /** Adds what the cursor requires to the session. */
  public Query.Page page(
      FeedKind kind,
      long subject,
      boolean admin,
      Session session,
      RefreshClock.Reading time,
      long newSalt) {
    int limit = limit();
    String gather = single("gather");
    boolean unbatched = gather != null;
    if (gather != null && !gather.equals("unbatched")) {
      throw Problem.invalid("gather", "must be unbatched, or left out");
    }
    if (unbatched && !admin) {
      throw new Problem(403, "gather=unbatched needs the admin token");
    }
    Cursor cursor = cursor("cursor");
    Paging paging = new Paging(limit, cursor, cursor("newer_than"), time, newSalt);
    if (cursor != null && !cursor.session().isEmpty()) {
      session.include(cursor.session());
    }
    long viewer = viewer();
    return new Query.Page(
        kind, subject, kind == FeedKind.HOME ? subject : viewer, paging, unbatched);
  }

  private int limit() {
    return (int) integer("limit", 1, MAX_LIMIT, DEFAULT_LIMIT);
  }

  public Included included() {
    List<String> names = list("include");
    if (!List.of("likes", "comments").containsAll(names)) {
      throw Problem.invalid("include", "must be likes, comments or both, or left out");
    }
    return new Included(names.contains("likes"), names.contains("comments"));
  }

  public Query.Comments comments(Query.PostId post) {
    Cursor cursor = cursor("cursor");
    return new Query.Comments(post, cursor == null ? null : cursor.place(), limit());
  }

  public Query.Users users(UserList list, long user, long post) {
    return new Query.Users(list, user, post, listCursor(), limit());
  }

  public Query.Restricted restricted(long user, Restrictions.Kind kind) {
    return new Query.Restricted(user, kind, listCursor(), limit());
  }

  private ViewApi.@Nullable Item listCursor() {
    String token = single("cursor");
    return token == null || token.isEmpty() ? null : ListCursor.decode(token);
  }

  public Query.Totals totals() {
    List<String> users = list("users");
    List<String> restaurants = list("restaurants");
    if (users.size() + restaurants.size() > MAX_SUBJECTS) {
      throw new Problem(
          400, "users and restaurants may name at most " + MAX_SUBJECTS + " subjects together");
    }
    return new Query.Totals(ids("users", users), ids("restaurants", restaurants));
  }

  private @Nullable Cursor cursor(String name) {
    String token = single(name);
    return token == null || token.isEmpty() ? null : Cursor.decode(name, token);
  }

  public Query.Counts counts() {
    if (!list("include").stream().allMatch("likes"::equals)) {
      throw Problem.invalid("include", "must be likes, or left out");
    }
    List<String> users = list("users");
    List<String> restaurants = list("restaurants");
    List<String> posts = list("posts");
    if (users.size() + restaurants.size() + posts.size() > MAX_SUBJECTS) {
      throw new Problem(
          400,
          "users, restaurants and posts may name at most " + MAX_SUBJECTS + " subjects together");
    }
    return new Query.Counts(
        ids("users", users), ids("restaurants", restaurants), postIds("posts", posts), false);
  }

  public Query.PostBatch postBatch() {
    List<String> posts = list("ids");
    if (posts.size() > MAX_LIMIT) {
      throw Problem.invalid("ids", "may name at most " + MAX_LIMIT + " posts");
    }
    return new Query.PostBatch(postIds("ids", posts));
  }

  private static List<Query.PostId> postIds(String name, List<String> texts) {
    Set<Query.PostId> postIds = new LinkedHashSet<>();
    for (String post : texts) {
      int colon = post.indexOf(':');
      if (colon < 0) {
        throw Problem.invalid(name, "must each be author:id");
      }
      postIds.add(
          new Query.PostId(
              Decimals.id(name, post.substring(0, colon)),
              Decimals.id(name, post.substring(colon + 1))));
    }
    return List.copyOf(postIds);
  }

  private static long[] ids(String name, List<String> texts) {
    return texts.stream().mapToLong(text -> Decimals.id(name, text)).distinct().toArray();
  }

  public List<String> list(String name) {
    String value = single(name);
    return value == null || value.isEmpty() ? List.of() : List.of(value.split(",", -1));
  }

  /** One of two words. The first is the default. */
  public String choice(String name, String usual, String other) {
    String value = single(name);
    if (value != null && !value.equals(usual) && !value.equals(other)) {
      throw Problem.invalid(name, "must be " + usual + " or " + other);
    }
    return value == null ? usual : value;
  }

  public @Nullable String single(String name) {
    List<String> given = values.get(name);

    return given == null ? null : given.getFirst();
  }
}

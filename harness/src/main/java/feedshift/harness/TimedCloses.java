package feedshift.harness;

import static feedshift.harness.Extremes.EPOCH;
import static feedshift.harness.Extremes.FIRST_ADMIRER;
import static feedshift.harness.Extremes.POPULAR;
import static feedshift.harness.Extremes.event;
import static feedshift.harness.Extremes.expect;

import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;

/** Times closes of accounts that it makes itself, and the reads that those make dearer. */
final class TimedCloses {
  private static final int EVENTS_PER_REQUEST = 5000;
  private static final int PAGE = 50;

  private final TimedCalls calls;
  private final Extremes data;
  private final Timings timings;
  private final Runnable awaitVisible;
  private long nextUser;

  /** {@code awaitVisible} returns once everyone sees all that the calls have saved. */
  TimedCloses(TimedCalls calls, Extremes data, Timings timings, Runnable awaitVisible) {
    this.awaitVisible = awaitVisible;
    this.calls = calls;
    this.data = data;
    this.timings = timings;
    nextUser = FIRST_ADMIRER + data.admirers();
  }

  /** It needs the optional views, and leaves the popular user with the followers that it had. */
  void time(String store) {
    timeClose(store + "close an account with 10 posts, until read", 10);
    timeClose(
        store + "close an account with a fifth of the large author's posts, until read",
        data.posts() / 5);

    long first = nextUser;
    int followers = data.admirers() / 10;
    nextUser += followers;
    saveEach(first, followers, user -> event(user, 1, EPOCH, "follow", "\"user\":" + POPULAR));
    timings.once(
        store + "close a tenth as many accounts as follow the popular user",
        () -> saveEach(first, followers, user -> event(user, 2, EPOCH, "close", "")));
    awaitVisible.run();
    calls.timeGet(
        store + "the popular user's followers, past the closed ones",
        "/v1/users/" + POPULAR + "/followers",
        page -> {
          expect(page.path("items").size(), Math.min(PAGE, data.admirers()), "items");
          expect(
              page.at("/items/0/user").asLong(-1),
              FIRST_ADMIRER + data.admirers() - 1,
              "the first item");
        });
    calls.timeGet(
        store + "a batch of totals, once accounts are closed",
        "/v1/totals?users="
            + LongStream.rangeClosed(1, 50L * data.factor())
                .mapToObj(Long::toString)
                .collect(Collectors.joining(",")),
        all ->
            expect(
                all.at("/users/" + POPULAR + "/followers").asLong(-1),
                data.admirers(),
                "followers"));
  }

  /** The author's own next read has to show the close. */
  private void timeClose(String name, int posts) {
    long author = nextUser++;
    String review = "\"restaurant\":" + author + ",\"rating\":5,\"text\":\"good\"";
    String rating = "/v1/restaurants/" + author + "/rating?viewer=" + author;
    saveEach(1, posts, id -> event(author, id, EPOCH + id, "review", review));
    awaitVisible.run();
    expect(calls.get(rating).json().path("reviews").asLong(-1), posts, "reviews before a close");
    timings.once(
        name,
        () -> {
          calls.save(event(author, 0, EPOCH, "close", ""));
          expect(calls.get(rating).json().path("reviews").asLong(-1), 0, "reviews after a close");
        });
  }

  private void saveEach(long first, int count, LongFunction<String> event) {
    LongStream.range(first, first + count)
        .mapToObj(event)
        .gather(Gatherers.windowFixed(EVENTS_PER_REQUEST))
        .forEachOrdered(lines -> calls.save(String.join("", lines)));
  }
}

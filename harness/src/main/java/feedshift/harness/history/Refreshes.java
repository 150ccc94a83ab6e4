package feedshift.harness.history;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;

/** A few screens, each of which reads a feed's first page and then keeps refreshing it. */
final class Refreshes {
  private static final int SCREENS = 4;
  private static final int CALLS_OF_A_SCREEN = 50;

  /**
   * The next call of a chain.
   *
   * @param newTop the {@code top} that it will keep once this refresh ends
   * @param sides a bit for each data center that gave a page of this refresh
   */
  private record Screen(long id, long keptAtMillis, String path, String newTop, int sides) {}

  private final SplittableRandom random;
  private final LongSupplier unixMillis;
  private final ArrayDeque<Screen> idle = new ArrayDeque<>();
  private final Map<Long, Screen> out = new HashMap<>();
  private long chains;

  Refreshes(SplittableRandom random, LongSupplier unixMillis) {
    this.random = random;
    this.unixMillis = unixMillis;
  }

  Call next(int dc) {
    Screen screen = idle.isEmpty() || idle.size() + out.size() < SCREENS ? open() : idle.remove();
    out.put(screen.id, screen);
    boolean hasCrossed = (screen.sides & ~(1 << dc)) != 0;
    return Call.get(dc, screen.path)
        .inChain(new Call.Chain(screen.id, screen.keptAtMillis, hasCrossed));
  }

  void answered(Exchange exchange, Call.Chain chain) {
    Screen screen = Objects.requireNonNull(out.remove(chain.id()));
    if (idle.size() >= SCREENS || random.nextInt(CALLS_OF_A_SCREEN) == 0) {
      return;
    }
    if (exchange.reply().isUnknown()) {
      idle.add(screen);
      return;
    }
    String top =
        screen.newTop.isEmpty() ? FinalReads.token(exchange, "top").orElse("") : screen.newTop;
    var nextPage = FinalReads.nextPage(exchange).filter(_ -> screen.path.contains("newer_than"));
    if (nextPage.isPresent()) {
      idle.addFirst(
          new Screen(
              screen.id,
              screen.keptAtMillis,
              nextPage.get(),
              top,
              screen.sides | (1 << exchange.dc())));
    } else if (exchange.reply().status() == 200) {
      idle.add(
          top.isEmpty()
              ? screen
              : new Screen(
                  screen.id,
                  unixMillis.getAsLong(),
                  screen.path.replaceFirst("&newer_than=.*", "") + "&newer_than=" + top,
                  "",
                  0));
    }
  }

  private Screen open() {
    long user = World.USERS.get(random.nextInt(World.USERS.size()));
    long restaurant = World.RESTAURANTS.get(random.nextInt(World.RESTAURANTS.size()));
    // Every other screen is of someone who may be in a block with the feed's authors.
    boolean isOfOther = chains % 2 == 1;
    long other = World.USERS.get((int) (chains % World.USERS.size()));
    String feed =
        switch (random.nextInt(4)) {
          case 0 -> "/v1/users/" + user + "/posts?viewer=" + (isOfOther ? other : user) + "&";
          case 1 ->
              "/v1/restaurants/"
                  + restaurant
                  + "/feed?"
                  + (isOfOther ? "viewer=" + user + "&" : "");
          default -> "/v1/users/" + user + "/feed?";
        };
    int limit = random.nextInt(4) == 0 ? 50 : 1 + random.nextInt(2);
    return new Screen(chains++, 0, feed + "limit=" + limit, "", 0);
  }
}

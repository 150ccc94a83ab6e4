package feedshift.harness.history;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** The highest value of each counter that finished reads have shown to each audience. */
final class Floors {
  private static final long EVERYONE = -1;
  private static final int ANYWHERE = -1;

  private record Key(CounterKey counter, int dc, long viewer) {}

  /** Rising values by the time of the read's end. */
  private final Map<Key, TreeMap<Long, Long>> floors = new HashMap<>();

  /** {@code own} is how much of the value may be writes that only the viewer sees so far. */
  void raise(Read read, CounterKey counter, long value, long own) {
    Exchange exchange = read.exchange;
    raise(new Key(counter, exchange.dc(), EVERYONE), exchange.end(), value - own);
    if (own > 0) {
      raise(new Key(counter, exchange.dc(), read.viewer), exchange.end(), value);
    }
    Long session = exchange.call().session();
    if (session != null) {
      raise(new Key(counter, ANYWHERE, session), exchange.end(), value);
    }
  }

  long inDataCenter(Read read, CounterKey counter) {
    int dc = read.exchange.dc();
    return Math.max(
        before(read, new Key(counter, dc, EVERYONE)),
        before(read, new Key(counter, dc, read.viewer)));
  }

  long inSession(Read read, CounterKey counter) {
    Long session = read.exchange.call().session();
    return session == null ? 0 : before(read, new Key(counter, ANYWHERE, session));
  }

  private void raise(Key key, long time, long value) {
    if (value > 0) {
      TreeMap<Long, Long> values = floors.computeIfAbsent(key, _ -> new TreeMap<>());
      if (values.isEmpty() || values.lastEntry().getValue() < value) {
        values.put(time, value);
      }
    }
  }

  private long before(Read read, Key key) {
    TreeMap<Long, Long> values = floors.get(key);
    Map.Entry<Long, Long> floor = values == null ? null : values.lowerEntry(read.exchange.start());
    return floor == null ? 0 : floor.getValue();
  }
}

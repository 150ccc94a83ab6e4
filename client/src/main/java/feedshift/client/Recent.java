package feedshift.client;

import java.util.Map;

/** Bounds a map that keeps its order of insertion. */
final class Recent {
  private Recent() {}

  /** Makes the entry the newest, and drops the oldest if there are too many. */
  static <K, V> void touch(Map<K, V> map, K key, V value, int most) {
    map.remove(key);
    map.put(key, value);
    if (map.size() > most) {
      map.remove(map.keySet().iterator().next());
    }
  }
}

package feedshift.log.partition;

import feedshift.core.api.LogApi.Place;
import feedshift.core.config.Dc;

/** Arithmetic on places, stream by stream. */
public final class Places {
  public static final Place START = new Place(0, 0);

  private Places() {}

  static Place clamp(Place place, Place from, Place to) {
    return new Place(
        Math.clamp(place.east(), from.east(), to.east()),
        Math.clamp(place.west(), from.west(), to.west()));
  }

  public static Place min(Place one, Place other) {
    return new Place(Math.min(one.east(), other.east()), Math.min(one.west(), other.west()));
  }

  public static Place max(Place one, Place other) {
    return new Place(Math.max(one.east(), other.east()), Math.max(one.west(), other.west()));
  }

  public static Place with(Place place, Dc stream, long position) {
    return stream == Dc.EAST
        ? new Place(position, place.west())
        : new Place(place.east(), position);
  }
}

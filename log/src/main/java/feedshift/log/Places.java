package feedshift.log;

import feedshift.core.Dc;
import feedshift.core.LogApi.Place;

/** Arithmetic on places, stream by stream. */
final class Places {
  static final Place START = new Place(0, 0);

  private Places() {}

  static Place clamp(Place place, Place from, Place to) {
    return new Place(
        Math.clamp(place.east(), from.east(), to.east()),
        Math.clamp(place.west(), from.west(), to.west()));
  }

  static Place with(Place place, Dc stream, long position) {
    return stream == Dc.EAST
        ? new Place(position, place.west())
        : new Place(place.east(), position);
  }
}

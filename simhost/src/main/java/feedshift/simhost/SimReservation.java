package feedshift.simhost;

import feedshift.runtime.Reservation;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** A reservation that loses its content as soon as it may, so that a late read shows. */
record SimReservation(MemorySegment bytes) implements Reservation {
  SimReservation(long capacity) {
    this(Arena.ofAuto().allocate(capacity, Long.BYTES));
  }

  @Override
  public void resize(long size) {
    bytes.asSlice(size).fill((byte) 0);
  }

  @Override
  public void close() {
    resize(0);
  }
}

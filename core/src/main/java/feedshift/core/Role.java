package feedshift.core;

import java.util.Locale;

/** A job that a node does. */
public enum Role {
  GATEWAY,
  LOG,
  CONTROL,
  LIST,
  ROW;

  /** The store that owns a shard in an epoch. Each change of store adds one, from 1 on the list. */
  public static Role servingIn(int epoch) {
    return epoch % 2 == 1 ? LIST : ROW;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}

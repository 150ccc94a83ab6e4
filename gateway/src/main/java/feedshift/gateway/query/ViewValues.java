package feedshift.gateway.query;

import feedshift.core.api.StoreApi;
import feedshift.core.api.ViewApi;
import feedshift.core.config.View;
import feedshift.core.event.FollowState;
import feedshift.runtime.ByteReader;
import feedshift.runtime.SecretHash;
import feedshift.views.optional.CellKey;
import feedshift.views.optional.SumCell;
import feedshift.views.optional.Switches;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** What one read needs of an optional view, and then its values at the read's cut. */
public final class ViewValues {
  private static final byte[] NO_CELL = {};

  /** A cell, and the user or restaurant that places it on a shard. */
  public record Wanted(long subject, CellKey key) {}

  /** A stretch of a list, given its shard, and the user who places it there. */
  public record WantedList(long subject, IntFunction<ViewApi.ListStretch> inShard) {}

  public final View view;
  public final @Nullable WantedList list;
  public final List<Wanted> wanted = new ArrayList<>();

  /** The users of whom the read must know whether their accounts are closed. */
  public final LongArrayList users = new LongArrayList(0);

  /** Numbers that all shards add up to. They are 0 unless some account is closed. */
  public final List<CellKey> spread = new ArrayList<>(0);

  private final LongArrayList spreadSums = new LongArrayList(0);
  private LongSet closed = LongSet.of();
  private final List<byte[]> cells = new ArrayList<>();
  private List<ViewApi.Item> items = List.of();

  ViewValues(View view, @Nullable WantedList list) {
    this.view = view;
    this.list = list;
  }

  /** Asks for a cell, and returns its number. */
  int add(long subject, CellKey key) {
    wanted.add(new Wanted(subject, key));
    cells.add(NO_CELL);
    return cells.size() - 1;
  }

  /** Asks for one of the {@link #spread} numbers, which are numbered by themselves. */
  void addSpread(CellKey key) {
    spread.add(key);
    spreadSums.add(0);
  }

  /** Takes some shards' parts of all those numbers. */
  public void addToSpread(List<byte[]> parts) {
    for (int i = 0; i < parts.size(); i++) {
      spreadSums.elements()[i] += SumCell.read(parts.get(i), 1)[0];
    }
  }

  long spreadSum(int number) {
    return spreadSums.getLong(number);
  }

  public void setClosed(long[] found) {
    closed = SecretHash.newSet();
    closed.addAll(LongArrayList.wrap(found));
  }

  /** Takes one of the {@link #users}. */
  boolean isClosed(long user) {
    return closed.contains(user);
  }

  public void setCell(int number, byte[] value) {
    cells.set(number, value);
  }

  public void setItems(List<ViewApi.Item> read) {
    items = read;
  }

  public List<ViewApi.Item> items() {
    return items;
  }

  long[] sums(int number, int count) {
    return SumCell.read(cells.get(number), count);
  }

  long count(int number) {
    return sums(number, 1)[0];
  }

  /** A switch as the cut has it, and with the viewer's deciding write outside the cut, if any. */
  Switch switchAt(int number, long owner, StoreApi.@Nullable OwnFollow own) {
    StoreApi.Follows stored = Switches.stateIn(new ByteReader(cells.get(number)), owner);
    return new Switch(stored.stamp(), stored.stampAfter(own));
  }

  /** A switch's {@link FollowState} stamps, without the viewer's own writes and with them. */
  record Switch(long atCut, long shown) {
    boolean isOn() {
      return FollowState.follows(shown);
    }

    /** What the own writes add to the number of switches that are on. */
    int change() {
      return Boolean.compare(isOn(), FollowState.follows(atCut));
    }
  }
}

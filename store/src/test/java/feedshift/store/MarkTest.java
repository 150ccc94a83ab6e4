package feedshift.store;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import feedshift.core.ClusterConfig;
import feedshift.core.Layout;
import feedshift.engine.MemoryRun;
import feedshift.engine.Store;
import feedshift.liststore.ListStore;
import feedshift.runtime.Codec;
import feedshift.runtime.NewerFormat;
import feedshift.simhost.SimWorld;
import feedshift.views.PostDirectory;
import feedshift.views.Tables;
import java.util.List;
import org.junit.jupiter.api.Test;

class MarkTest {
  @Test
  void newerTablesAreRefused() {
    Layout layout =
        new Layout(new ClusterConfig(1, "app", "admin", "secret", 1, 1, 3, 20, 0, 0, List.of()));
    Store store = new ListStore(new SimWorld(1).host(0), new Tables(PostDirectory.inMemory(2)));
    store.append(MemoryRun.EMPTY, Codec.of(Mark.class).encode(new Mark(99, new long[2], 0, 0)));
    assertThatThrownBy(() -> Mark.of(store, layout)).isInstanceOf(NewerFormat.class);
  }
}

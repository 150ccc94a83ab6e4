package feedshift.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.LogApi.Place;
import feedshift.core.config.Dc;
import feedshift.core.config.Sharding;
import feedshift.core.event.Event;
import feedshift.core.event.EventType;
import feedshift.core.event.EventView;
import feedshift.engine.RunsSnapshot;
import feedshift.gateway.parse.CloseEvents;
import feedshift.host.net.Frames;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.views.changes.ChangeSet;
import feedshift.views.changes.ChangeWriter;
import feedshift.views.changes.Closures;
import feedshift.views.directory.PostDirectory;
import feedshift.views.directory.PostRecord;
import feedshift.views.directory.Remains;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The changes of one close travel in one answer, so an account's size must have a limit. */
class LargestCloseTest {
  private static final int SAMPLE = 10_000;
  private static final long YEAR_2020 = 1_577_836_800_000L;

  @Test
  void anAccountMayQuadrupleUnseenBetweenTheGatewaysCheckAndItsClose() {
    assertThat(answerBytes(4L * CloseEvents.MOST_POSTS)).isLessThan(Frames.MAX_BYTES);
  }

  @Test
  @ExpectedToFail
  void anAccountThatHasGrownToTwoMillionPostsInAPartitionCanBeClosed() {
    assertThat(answerBytes(2_000_000)).isLessThan(Frames.MAX_BYTES);
  }

  /** It is reckoned from a sample of posts that are a minute apart. */
  private static long answerBytes(long posts) {
    List<PostRecord> shown =
        LongStream.range(0, SAMPLE)
            .mapToObj(id ->
                new PostRecord(
                    PostRecord.Kind.POST, id, Dc.EAST, id, YEAR_2020 - 60_000 * id, 7, 5, 0, 0))
            .toList();
    Closures closures =
        new Closures() {
          @Override
          public boolean isClosed(long author) {
            return true;
          }

          @Override
          public Remains take(long author, Dc stream, long offset) {
            return new Remains(LongArrayList.toList(LongStream.range(0, SAMPLE)), shown, List.of());
          }
        };
    ChangeWriter writer =
        new ChangeWriter(
            Sharding.unsplit(1),
            new PostDirectory(new RunsSnapshot(List.of())),
            closures,
            new Place(SAMPLE, 0),
            new Place(SAMPLE + 1, 0));
    ByteWriter close = new ByteWriter();
    new Event(1, SAMPLE, YEAR_2020, EventType.CLOSE, 0, 0, 0, null, null).writeSized(close);
    writer.add(new EventView().wrapNext(new ByteReader(close.toArray())), Dc.EAST, SAMPLE, true);
    ChangeSet changes = writer.finish();
    return posts * (changes.headers().length + changes.shards()[0].length) / SAMPLE;
  }
}

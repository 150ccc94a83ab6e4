package feedshift.log.erase;

import feedshift.consensus.segment.ArchiveEdits;
import feedshift.core.api.LogApi.Place;
import feedshift.runtime.Codec;
import feedshift.runtime.SmallFile;
import feedshift.runtime.archive.Archive;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a replica has erased, as it is kept in its log's {@link EditNote}.
 *
 * @param pass the one under way, if any
 * @param searchedAt when the last finished pass began, in Unix milliseconds, or 0
 * @param whole the last finished pass that included the archive
 * @param suspended a pass that goes on in the archive once the present one has searched the disk
 */
public record Progress(
    @Nullable Pass pass, long searchedAt, @Nullable Pass whole, @Nullable Pass suspended) {
  private static final int VERSION = 1;
  private static final Codec<Progress> CODEC = Codec.of(Progress.class).paddedWithZeros(1);

  /** The parts of a pass. Segments move from the disk to the archive, so the disk comes first. */
  public enum Stage {
    LOCAL,
    ARCHIVE,
    SET_ASIDE,
    OVER
  }

  /**
   * What a pass sets out to do.
   *
   * @param purge the last purge that was ordered before it began
   * @param horizon it erases the posts that are deleted within this place
   * @param lastIndex an entry at or after the horizon
   * @param isWhole whether it includes the archive
   * @param isUrgent whether a purge waits for it
   */
  public record Goal(
      long purge, Place horizon, long lastIndex, boolean isWhole, boolean isUrgent, long beganAt) {}

  /**
   * How far a pass has come.
   *
   * @param nextIndex the first local entry that is left
   * @param object the last one in the archive that is done
   * @param files the files that were set aside, and are done
   * @param leftover the first thing that it could not search, or empty
   */
  public record Pass(
      Goal goal,
      Stage stage,
      long nextIndex,
      Archive.@Nullable Copy object,
      SetAsideFiles.Cursor files,
      String leftover) {
    Pass(Goal goal, List<String> coverage) {
      this(goal, Stage.LOCAL, 1, null, new SetAsideFiles.Cursor(coverage, "", ""), "");
    }

    /** Without the parts of the archive that it is about to pass over. */
    Pass within(ArchiveScope scope) {
      return noting(files.done().stream().filter(name -> !scope.hasLost(name)).toList());
    }

    Pass noting(List<String> done) {
      return new Pass(
          goal,
          stage,
          nextIndex,
          object,
          new SetAsideFiles.Cursor(done, files.folder(), files.file()),
          leftover);
    }

    Pass at(long index) {
      Stage following = goal.isWhole ? Stage.ARCHIVE : Stage.SET_ASIDE;
      return new Pass(
          goal, index > goal.lastIndex ? following : stage, index, object, files, leftover);
    }

    Pass after(ArchiveEdits.Step step) {
      return new Pass(
          goal,
          step.object() == null ? Stage.SET_ASIDE : stage,
          nextIndex,
          step.object(),
          files,
          leftover.isEmpty() ? step.leftover() : leftover);
    }

    Pass after(SetAsideFiles.Step step) {
      return new Pass(
          goal, step.isLast() ? Stage.OVER : stage, nextIndex, object, step.cursor(), leftover);
    }
  }

  static Progress decode(byte[] note) {
    return note.length == 0
        ? new Progress(null, 0, null, null)
        : SmallFile.decode("the progress of erasure", VERSION, CODEC, note);
  }

  byte[] encode() {
    return SmallFile.encode(VERSION, CODEC, this);
  }

  Progress with(Pass reached) {
    Pass waiting = null;
    if (!reached.goal.isWhole) {
      waiting = pass != null && pass.goal.isWhole ? pass : suspended;
    }
    return reached.stage == Stage.OVER
        ? new Progress(waiting, reached.goal.beganAt, reached.goal.isWhole ? reached : whole, null)
        : new Progress(reached, searchedAt, whole, waiting);
  }
}

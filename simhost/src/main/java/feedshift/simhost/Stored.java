package feedshift.simhost;

import java.util.random.RandomGenerator;

/** A file's or folder's content, whatever its name. */
sealed interface Stored permits FileData, FolderData {
  long size();

  /** A copy in which everything is synced. */
  Stored copy();

  void powerLoss(RandomGenerator random);
}

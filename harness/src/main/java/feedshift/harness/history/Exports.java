package feedshift.harness.history;

import java.util.SplittableRandom;

/** A seeded backup job. Most of its exports go on from the last one in their data center. */
public final class Exports {
  private final SplittableRandom random;
  private final String[] positions = {"", ""};

  public Exports(long seed) {
    random = new SplittableRandom(seed);
  }

  public Call next() {
    int dc = random.nextInt(2);
    String path = Call.EXPORT_PATH;
    if (random.nextBoolean()) {
      path = Traffic.with(path, ExportCheck.LOCAL);
    }
    if (!positions[dc].isEmpty() && random.nextInt(8) > 0) {
      path = Traffic.with(path, ExportCheck.SINCE + positions[dc]);
    }
    return Call.get(dc, path);
  }

  public void answered(Exchange export) {
    if (export.reply().status() == 200) {
      positions[export.dc()] = export.reply().header(ExportCheck.POSITION_HEADER);
    } else if (export.reply().status() == 400) {
      positions[export.dc()] = "";
    }
  }
}

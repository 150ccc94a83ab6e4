package feedshift.simulation;

import feedshift.cli.cluster.FileEdits;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import feedshift.core.config.Role;

/** Adds log nodes, and then drains log nodes and fills them again. */
final class SeatsChore implements Chore {
  private final Overlap run;
  private final Reseating reseating;

  SeatsChore(Overlap run) {
    this.run = run;
    reseating = new Reseating(run.cluster);
  }

  @Override
  public void begin() {
    Cluster cluster = run.cluster;
    for (int left = run.random.nextInt(1, 5); left > 0; left--) {
      ClusterConfig.Node node = cluster.shape.node(run.anySide(), 50 + left, Role.LOG);
      cluster.diary.note("add " + node.name());
      cluster.edit(file -> FileEdits.add(file, node));
    }
    reseating.start(run.random.split());
  }

  @Override
  public void awaitEnd(Dc dc) {
    reseating.finish();
  }
}

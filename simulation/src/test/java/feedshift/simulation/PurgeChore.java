package feedshift.simulation;

import feedshift.core.config.Dc;

/** Orders one purge in each data center, or many. Texts are written and deleted all along. */
record PurgeChore(Overlap run, Purges purges) implements Chore {
  @Override
  public void prepare() {
    purges.startWriting();
  }

  @Override
  public void begin() {
    run.cluster.absences.inService().forEach(purges::order);
    if (run.random.nextBoolean()) {
      purges.orderAtRandom();
    }
  }

  /** An order that was taken must end unaided, unless the side's disks were lost since. */
  @Override
  public void awaitEnd(Dc dc) {
    purges.stopOrdering();
    App app = new App(run.cluster);
    if (purges.hasOrdered(dc) && run.commands.refillsOf(dc) == 0) {
      Purges.await(run.cluster, app, dc);
    }
    purges.purgeAndSearch(dc);
  }

  @Override
  public void conclude() {
    purges.stop();
    purges.finish();
  }
}

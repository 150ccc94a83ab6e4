package feedshift.simulation;

import feedshift.core.config.Dc;
import feedshift.core.config.View;
import java.util.HashSet;
import java.util.Set;

/** Enables the optional views, which the clients read from the start. */
final class ViewsChore implements Chore {
  /** A command that a data center took after so many refills. */
  private record Order(Dc dc, View view, int refills) {}

  private final Overlap run;
  private final Views views;
  private final Set<Order> taken = new HashSet<>();

  ViewsChore(Overlap run) {
    this.run = run;
    views = new Views(run.cluster);
  }

  @Override
  public void prepare() {
    run.trial.clients.readViews();
    if (run.random.nextInt(3) == 0) {
      run.trial.clients.allowUpgradeRefusals();
      views.enableWithoutKeys(Dc.EAST);
    }
  }

  @Override
  public void begin() {
    for (View view : View.values()) {
      for (Dc dc : Dc.values()) {
        Order order = new Order(dc, view, run.commands.refillsOf(dc));
        if (run.random.nextInt(4) > 0 && run.commands.give(dc, Views.enabling(view))) {
          taken.add(order);
        }
        run.linger(1000);
      }
    }
  }

  /** A refill may lose an order that the other side had not heard of. */
  @Override
  public void awaitEnd(Dc dc) {
    for (View view : View.values()) {
      if (!taken.contains(new Order(dc, view, run.commands.refillsOf(dc)))) {
        views.enable(dc, view);
      }
      views.await(dc, view, Views::serves);
    }
  }
}

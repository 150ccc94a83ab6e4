package feedshift.simhost;

/** Carries messages between one loop and one node, in order each way. */
final class SimConnection {
  private final SimWorld world;
  private final SimHost caller;
  private final int target;
  private final SimNetwork.Link there;
  private final SimNetwork.Link back;
  private long lastRequestDue;
  private long lastAnswerDue;

  SimConnection(SimWorld world, SimHost caller, int target) {
    this.world = world;
    this.caller = caller;
    this.target = target;
    there = world.network().link(caller.node(), target);
    back = world.network().link(target, caller.node());
  }

  SimHost caller() {
    return caller;
  }

  int callerNode() {
    return caller.node();
  }

  int target() {
    return target;
  }

  boolean canSend() {
    return caller.isAlive() && !there.cut;
  }

  void toServer(SimHost server, Runnable arrival) {
    lastRequestDue = carry(there, lastRequestDue, server, arrival);
  }

  void toCaller(Runnable arrival) {
    world.afterSyncs(() -> {
      if (!back.cut) {
        lastAnswerDue = carry(back, lastAnswerDue, caller, arrival);
      }
    });
  }

  private long carry(SimNetwork.Link link, long notBefore, SimHost to, Runnable arrival) {
    long due = Math.max(notBefore, world.nanoTime() + link.drawDelay());
    world
        .agenda()
        .add(
            due,
            to,
            () -> {
              if (!link.cut) {
                arrival.run();
              }
            });
    return due;
  }
}

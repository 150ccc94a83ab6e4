package feedshift.simhost;

import feedshift.runtime.Progress;

/** Carries messages between one lane of a loop and one node, in order each way. */
final class SimConnection {
  private final SimWorld world;
  private final SimHost caller;
  private final int target;
  private final SimPipe there;
  private final SimPipe back;
  private final Progress progress = new Progress();
  private long lastCallId;

  SimConnection(SimWorld world, SimHost caller, int target) {
    this.world = world;
    this.caller = caller;
    this.target = target;
    there = new SimPipe(world, world.network().link(caller.node(), target));
    back = new SimPipe(world, world.network().link(target, caller.node()));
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

  Progress progress() {
    return progress;
  }

  long nextCallId() {
    return ++lastCallId;
  }

  long lastCallId() {
    return lastCallId;
  }

  boolean canSend() {
    return caller.isAlive() && !there.isCut();
  }

  boolean isNarrow() {
    return back.isNarrow();
  }

  void toServer(SimHost server, int bytes, Runnable arrival) {
    there.send(new SimPipe.Message(server, bytes, () -> {}, arrival));
  }

  void toCaller(int bytes, Runnable onPart, Runnable arrival) {
    world.afterSyncs(() -> {
      if (!back.isCut()) {
        back.send(new SimPipe.Message(caller, bytes, onPart, arrival));
      }
    });
  }
}

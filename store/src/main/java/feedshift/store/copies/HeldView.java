package feedshift.store.copies;

import feedshift.core.config.View;

/** An optional view of which a node holds copies. Safe on any thread. */
public final class HeldView {
  public final View view;

  /** Whether cuts wait for it. Until they do, it gives way to all that serves. */
  public volatile boolean isNeeded;

  public HeldView(View view) {
    this.view = view;
  }
}

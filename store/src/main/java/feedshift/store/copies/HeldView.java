package feedshift.store.copies;

import feedshift.core.api.ViewApi;

/** An optional view of which a node holds copies. Safe on any thread. */
public final class HeldView {
  public final ViewApi.Edition edition;

  /** Whether cuts wait for it. Until they do, it gives way to all that serves. */
  public volatile boolean isNeeded;

  public HeldView(ViewApi.Edition edition) {
    this.edition = edition;
  }
}

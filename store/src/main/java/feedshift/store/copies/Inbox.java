package feedshift.store.copies;

import feedshift.runtime.Disk;

/** A folder for a sibling's files, which is no copy until it is renamed. A restart deletes it. */
public record Inbox(Disk parent, String name) {
  /** Creates the folder if it is missing. */
  public Disk folder() {
    return parent.folder(name);
  }

  public void delete() {
    parent.delete(name);
  }
}

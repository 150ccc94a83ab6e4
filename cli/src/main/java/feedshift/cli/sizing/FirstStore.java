package feedshift.cli.sizing;

/** The store that a new cluster starts on. With the row store it has no list nodes. */
public enum FirstStore {
  LIST,
  ROW
}

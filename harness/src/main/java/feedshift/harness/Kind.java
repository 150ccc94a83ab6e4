package feedshift.harness;

/** The families of events. Each numbers its own events: even in the east, odd in the west. */
enum Kind {
  POST,
  LIKE,
  UNLIKE,
  EDIT,
  DELETE,
  FOLLOW,
  UNFOLLOW
}

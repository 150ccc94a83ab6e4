/** A log replica's directory of posts, which says what feeds show at any place in the log. */
package feedshift.views.directory;

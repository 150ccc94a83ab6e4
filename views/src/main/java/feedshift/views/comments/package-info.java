/** The list and the number of the comments on each post or comment. */
package feedshift.views.comments;

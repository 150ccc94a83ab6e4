/** The list and the number of each post's comments. */
package feedshift.views.comments;

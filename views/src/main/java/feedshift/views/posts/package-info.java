/** The posts' bodies. */
package feedshift.views.posts;

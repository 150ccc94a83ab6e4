/** The in-memory list store. */
package feedshift.liststore;

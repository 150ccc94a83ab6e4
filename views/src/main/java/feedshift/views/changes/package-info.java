/** The changes that a log node derives from a range of events, and their form on the wire. */
package feedshift.views.changes;

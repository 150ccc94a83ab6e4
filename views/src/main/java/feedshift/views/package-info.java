/** The one derivation from events to feeds and counters. */
package feedshift.views;

/** The log role: ingest, identities, the mirror and replay. */
package feedshift.log;

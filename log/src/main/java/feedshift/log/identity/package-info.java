/**
 * How identities are stored. Recent ones are in an {@link IdentityTable} or a row store with the
 * {@link Tables}. The rest are {@link OldIdentities}, arranged by event time in {@link TimeFile}s.
 * A lookup collects what it finds in {@link IdentityMatches}.
 */
package feedshift.log.identity;

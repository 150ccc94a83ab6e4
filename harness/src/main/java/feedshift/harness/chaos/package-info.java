/**
 * The fault run: breaks a local cluster of real processes under traffic, and checks the history.
 */
package feedshift.harness.chaos;

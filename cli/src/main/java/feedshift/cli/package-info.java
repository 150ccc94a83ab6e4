/** The feedshift command. */
package feedshift.cli;

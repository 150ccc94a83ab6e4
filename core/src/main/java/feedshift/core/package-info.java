/** Events, cuts, the cluster file and the messages between roles. */
package feedshift.core;

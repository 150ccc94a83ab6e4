/** What a log node tells its operator about its archive and its disk. */
package feedshift.log.archive;

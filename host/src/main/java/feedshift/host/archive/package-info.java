/** The real stores that an archive can use: an {@link S3Store} and a {@link FolderStore}. */
package feedshift.host.archive;

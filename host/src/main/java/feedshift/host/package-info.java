/** The runtime on real threads, sockets and files. */
package feedshift.host;

/** Clock, network and disk as interfaces, and the wire codec. */
package feedshift.runtime;

/** Measures Feedshift beside Redis, Cassandra and RocksDB. It is no part of the product. */
package feedshift.peers;

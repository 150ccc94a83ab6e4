/** The runtime on one seeded thread, with faults. */
package feedshift.simhost;

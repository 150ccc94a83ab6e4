/** Sorting of fixed-width records, in memory or through scratch files. */
package feedshift.views.sort;

/** A node's read cache: a fixed amount of memory outside the heap, shared by all its stores. */
package feedshift.engine.cache;

/** Load generator, reference model and history checker. */
package feedshift.harness;

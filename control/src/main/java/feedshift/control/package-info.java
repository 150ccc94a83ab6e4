/** The control role: cuts, the visible cut and the move. */
package feedshift.control;

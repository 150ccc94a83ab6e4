/** What the tables' packings share: strings of bits, and codes for ids and for text. */
package feedshift.views.bits;

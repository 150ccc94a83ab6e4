/**
 * The optional views. A {@link feedshift.views.optional.Derivation} says which parts a view has,
 * and what each event tells them. A log node runs it through {@link
 * feedshift.views.optional.ViewChanges}, and a store node builds the parts' tables with {@link
 * feedshift.views.optional.ViewAdvance}. docs/internals/views.md has the guide to adding one.
 */
package feedshift.views.optional;

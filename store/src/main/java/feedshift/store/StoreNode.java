package feedshift.store;

import feedshift.core.Layout;
import feedshift.core.Role;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;

/**
 * Where the parts of a store role run.
 *
 * @param loop owns the role's state
 * @param role which of the two stores this is
 */
record StoreNode(Host host, Loop loop, Layout layout, Role role) {}

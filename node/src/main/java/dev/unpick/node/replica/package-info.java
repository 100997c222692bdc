/** Runs this node's replicas: each has a store, a replicated log and, while it leads, a machine. */
@NullMarked
package dev.unpick.node.replica;

import org.jspecify.annotations.NullMarked;

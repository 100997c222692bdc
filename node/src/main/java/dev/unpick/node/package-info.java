/** A node's process: it wires the cluster file, the replicas and the HTTP API together. */
@NullMarked
package dev.unpick.node;

import org.jspecify.annotations.NullMarked;

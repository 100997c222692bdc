/** Starts, finds and stops the node processes of a cluster file on this machine. */
@NullMarked
package dev.unpick.node.local;

import org.jspecify.annotations.NullMarked;

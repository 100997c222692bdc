/**
 * Keeps every node's copy of the topology current, and runs the planner where the coordinator
 * leads.
 */
@NullMarked
package dev.unpick.node.topology;

import org.jspecify.annotations.NullMarked;

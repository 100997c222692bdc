/**
 * Takes commands and machines' messages to the leader of their group, on whichever node that is.
 */
@NullMarked
package dev.unpick.node.transport;

import org.jspecify.annotations.NullMarked;

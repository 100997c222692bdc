/** Authenticated connections between the named nodes of a cluster, all on one port. */
@NullMarked
package dev.unpick.replication.link;

import org.jspecify.annotations.NullMarked;

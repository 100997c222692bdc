/** The snapshots in a replica's folder, and how one is fetched from a peer. */
@NullMarked
package dev.unpick.replication.snapshot;

import org.jspecify.annotations.NullMarked;

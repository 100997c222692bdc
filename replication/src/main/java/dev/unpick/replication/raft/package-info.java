/**
 * Replication on MicroRaft. The library decides votes, matches logs and commits. This package gives
 * it time, a network and a disk.
 */
@NullMarked
package dev.unpick.replication.raft;

import org.jspecify.annotations.NullMarked;

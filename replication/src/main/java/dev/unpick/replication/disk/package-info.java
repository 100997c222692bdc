/**
 * What a Raft replica keeps on disk: its log and its vote, and the mark that proves them current.
 */
@NullMarked
package dev.unpick.replication.disk;

import org.jspecify.annotations.NullMarked;

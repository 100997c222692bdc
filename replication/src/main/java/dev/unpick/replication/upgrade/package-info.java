/** Reads the log entries and snapshots that release 0.3.0 wrote through SOFAJRaft. */
@NullMarked
package dev.unpick.replication.upgrade;

import org.jspecify.annotations.NullMarked;

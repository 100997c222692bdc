/** Replicated logs on SOFAJRaft. No other package starts or drives that library. */
@NullMarked
package dev.unpick.replication.jraft;

import org.jspecify.annotations.NullMarked;

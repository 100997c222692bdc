/**
 * Replicated logs of opaque entries. This package is the interface; the Raft library is behind it.
 */
@NullMarked
package dev.unpick.replication;

import org.jspecify.annotations.NullMarked;

/** Finds what hangs on open decisions, across partitions. Nothing here is stored. */
@NullMarked
package dev.unpick.core.dependents;

import org.jspecify.annotations.NullMarked;

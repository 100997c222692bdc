/**
 * {@code lab bench attach}: unmodified pgbench, a bad role, and an oracle that never sees the
 * journal.
 */
@NullMarked
package dev.unpick.lab.attach;

import org.jspecify.annotations.NullMarked;

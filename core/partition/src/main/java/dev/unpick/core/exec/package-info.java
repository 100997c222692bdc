/** Runs a handler or an edit against some view of the data, and records what it saw and did. */
@NullMarked
package dev.unpick.core.exec;

import org.jspecify.annotations.NullMarked;

/** Answers from one partition, each for a bounded amount of work, and without changing anything. */
@NullMarked
package dev.unpick.core.query;

import org.jspecify.annotations.NullMarked;

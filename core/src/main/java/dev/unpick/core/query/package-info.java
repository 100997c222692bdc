/** Answers to operators' questions, from one partition, in bounded work. */
@NullMarked
package dev.unpick.core.query;

import org.jspecify.annotations.NullMarked;

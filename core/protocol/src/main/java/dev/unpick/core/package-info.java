/** What a host sees of a group's pure state machine: input in, batches and outputs out. */
@NullMarked
package dev.unpick.core;

import org.jspecify.annotations.NullMarked;

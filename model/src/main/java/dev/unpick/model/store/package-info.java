/** The contract between a state machine and the place where one replica keeps its state. */
@NullMarked
package dev.unpick.model.store;

import org.jspecify.annotations.NullMarked;

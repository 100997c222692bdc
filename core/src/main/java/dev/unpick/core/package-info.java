/** The partition and the coordinator as pure state machines: input in, batches and outputs out. */
@NullMarked
package dev.unpick.core;

import org.jspecify.annotations.NullMarked;

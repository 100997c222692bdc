/**
 * What some partitions could still change in a repair. Handlers declare their outputs, and their
 * inputs are learned. {@link dev.unpick.core.flow.Reach} follows that between keys. Nothing here
 * reads a store or knows of a repair.
 */
@NullMarked
package dev.unpick.core.flow;

import org.jspecify.annotations.NullMarked;

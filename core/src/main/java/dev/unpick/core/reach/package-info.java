/**
 * What some partitions could still change in a repair. Handlers declare their outputs, and their
 * inputs are learned. {@link dev.unpick.core.reach.Reach} follows that between keys, and {@link
 * dev.unpick.core.reach.HeldCells} within one. Nothing here reads a store or knows of a repair.
 */
@NullMarked
package dev.unpick.core.reach;

import org.jspecify.annotations.NullMarked;

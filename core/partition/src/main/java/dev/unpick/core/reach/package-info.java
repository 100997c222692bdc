/**
 * A partition's side of {@link dev.unpick.core.flow.Reach}: what its handlers read, and which cells
 * of a key an absent service could still change.
 */
@NullMarked
package dev.unpick.core.reach;

import org.jspecify.annotations.NullMarked;

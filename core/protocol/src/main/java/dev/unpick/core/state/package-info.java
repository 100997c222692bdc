/** Typed, cached views of the store, which collect their changes into the next batch. */
@NullMarked
package dev.unpick.core.state;

import org.jspecify.annotations.NullMarked;

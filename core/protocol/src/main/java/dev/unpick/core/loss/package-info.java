/** What every group keeps of its own history and last restore, so that a loss is noticed. */
@NullMarked
package dev.unpick.core.loss;

import org.jspecify.annotations.NullMarked;

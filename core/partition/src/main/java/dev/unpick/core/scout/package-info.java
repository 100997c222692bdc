/**
 * Predicts where a deep chain of calls leads, by replaying it in one place. Nothing here is trusted
 * or stored: a wrong prediction costs time.
 */
@NullMarked
package dev.unpick.core.scout;

import org.jspecify.annotations.NullMarked;

/** Continuous backup: what leaders upload, and how a consistent cut is restored from it. */
@NullMarked
package dev.unpick.backup;

import org.jspecify.annotations.NullMarked;

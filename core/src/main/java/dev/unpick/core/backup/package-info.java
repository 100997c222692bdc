/** A consistent cut of running groups, and a group's first steps after it was restored from one. */
@NullMarked
package dev.unpick.core.backup;

import org.jspecify.annotations.NullMarked;

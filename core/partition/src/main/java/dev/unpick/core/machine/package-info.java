/** Puts the engine's parts together as a group's machine. */
@NullMarked
package dev.unpick.core.machine;

import org.jspecify.annotations.NullMarked;

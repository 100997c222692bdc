/** A partition's published state: its rows, its actions, and the index that connects them. */
@NullMarked
package dev.unpick.core.history;

import org.jspecify.annotations.NullMarked;

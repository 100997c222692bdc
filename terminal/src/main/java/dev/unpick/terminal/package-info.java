/** What every command shares: output for people and for scripts, and the look of a repair. */
@NullMarked
package dev.unpick.terminal;

import org.jspecify.annotations.NullMarked;

/** An online game, whose anti-cheat agent punishes honest players. */
@NullMarked
package dev.unpick.lab.apps.arena;

import org.jspecify.annotations.NullMarked;

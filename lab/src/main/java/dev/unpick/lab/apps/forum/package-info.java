/** A forum whose authors lost half of their followers. */
@NullMarked
package dev.unpick.lab.apps.forum;

import org.jspecify.annotations.NullMarked;

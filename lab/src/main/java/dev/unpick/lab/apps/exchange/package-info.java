/** A stock exchange, whose market maker quotes from a stale feed. */
@NullMarked
package dev.unpick.lab.apps.exchange;

import org.jspecify.annotations.NullMarked;

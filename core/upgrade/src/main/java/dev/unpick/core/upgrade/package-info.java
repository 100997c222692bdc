/** Converts the keyed values that earlier releases stored. {@link Format} lists their formats. */
@NullMarked
package dev.unpick.core.upgrade;

import org.jspecify.annotations.NullMarked;

/** The live path: requests, calls, reads and look-ups. */
@NullMarked
package dev.unpick.core.live;

import org.jspecify.annotations.NullMarked;

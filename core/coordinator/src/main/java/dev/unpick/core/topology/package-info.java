/** Stores where groups should be, and plans their moves. It knows nothing of repairs. */
@NullMarked
package dev.unpick.core.topology;

import org.jspecify.annotations.NullMarked;

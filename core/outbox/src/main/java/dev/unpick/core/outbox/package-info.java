/** Outside effects: sending them, holding them, and compensating those that a repair changes. */
@NullMarked
package dev.unpick.core.outbox;

import org.jspecify.annotations.NullMarked;

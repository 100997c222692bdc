/** What groups send each other, and the delivery that makes some of it exactly-once and ordered. */
@NullMarked
package dev.unpick.core.link;

import org.jspecify.annotations.NullMarked;

/** What operators read, tested on the real engine. */
@NullMarked
package dev.unpick.testkit.inspect;

import org.jspecify.annotations.NullMarked;

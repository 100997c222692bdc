/** Reports the journal to Unpick, and has the database refuse whom Unpick has revoked. */
@NullMarked
package dev.unpick.attach.feed;

import org.jspecify.annotations.NullMarked;

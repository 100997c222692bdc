/** Who is revoked: one log of changes, which the coordinator writes and every partition copies. */
@NullMarked
package dev.unpick.core.revocation;

import org.jspecify.annotations.NullMarked;

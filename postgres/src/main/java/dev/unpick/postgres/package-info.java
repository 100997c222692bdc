/** Connections to a user's PostgreSQL, for the mirror and for an attached database's adapter. */
@NullMarked
package dev.unpick.postgres;

import org.jspecify.annotations.NullMarked;

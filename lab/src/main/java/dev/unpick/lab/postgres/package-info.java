/** The reference for the {@code live} scenario: the same writes on a replicated PostgreSQL. */
@NullMarked
package dev.unpick.lab.postgres;

import org.jspecify.annotations.NullMarked;

/** Attaches an existing PostgreSQL database: see docs/build/attach.md. */
@NullMarked
package dev.unpick.attach;

import org.jspecify.annotations.NullMarked;

/** The coordinator: who is revoked, which repairs exist, and how far each may publish. */
@NullMarked
package dev.unpick.core.coordinator;

import org.jspecify.annotations.NullMarked;

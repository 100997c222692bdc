/** Carries outside effects to their receivers, and says truthfully what became of each attempt. */
@NullMarked
package dev.unpick.connectors;

import org.jspecify.annotations.NullMarked;

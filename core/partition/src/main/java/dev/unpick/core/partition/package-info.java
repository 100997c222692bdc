/** The parts of a partition that its live path, its repairs and its queries share. */
@NullMarked
package dev.unpick.core.partition;

import org.jspecify.annotations.NullMarked;

/** How a command finds its cluster, and whom it acts as. */
@NullMarked
package dev.unpick.cli.access;

import org.jspecify.annotations.NullMarked;

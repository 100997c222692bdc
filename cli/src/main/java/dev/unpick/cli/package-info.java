/** The operator's command line. */
@NullMarked
package dev.unpick.cli;

import org.jspecify.annotations.NullMarked;

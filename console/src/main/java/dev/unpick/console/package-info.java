/** The operators' web console: static files that use the same HTTP API as every other client. */
@NullMarked
package dev.unpick.console;

import org.jspecify.annotations.NullMarked;

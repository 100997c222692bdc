/** {@code unpick attach}. */
@NullMarked
package dev.unpick.cli.attach;

import org.jspecify.annotations.NullMarked;

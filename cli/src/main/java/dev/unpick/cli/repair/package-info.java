/** Commands that revoke, repair and decide. */
@NullMarked
package dev.unpick.cli.repair;

import org.jspecify.annotations.NullMarked;

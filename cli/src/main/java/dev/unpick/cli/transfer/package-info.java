/** Commands that move rows and records in and out of files. */
@NullMarked
package dev.unpick.cli.transfer;

import org.jspecify.annotations.NullMarked;

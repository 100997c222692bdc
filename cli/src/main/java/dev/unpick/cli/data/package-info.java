/** Commands that read and write rows and their history. */
@NullMarked
package dev.unpick.cli.data;

import org.jspecify.annotations.NullMarked;

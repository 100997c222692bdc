/** The commands about backups and restores. */
@NullMarked
package dev.unpick.cli.backup;

import org.jspecify.annotations.NullMarked;

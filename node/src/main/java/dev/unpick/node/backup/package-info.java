/** A node's part in the backup, and the restore of its data folder. */
@NullMarked
package dev.unpick.node.backup;

import org.jspecify.annotations.NullMarked;

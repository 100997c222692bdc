/** One replica's state on disk, and its checkpoints. */
@NullMarked
package dev.unpick.storage;

import org.jspecify.annotations.NullMarked;

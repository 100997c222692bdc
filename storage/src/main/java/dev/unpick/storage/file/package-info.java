/** What values and history share: checksummed frames, byte coding and background work. */
@NullMarked
package dev.unpick.storage.file;

import org.jspecify.annotations.NullMarked;

/** Keyed values: a write-back cache over RocksDB. */
@NullMarked
package dev.unpick.storage.values;

import org.jspecify.annotations.NullMarked;

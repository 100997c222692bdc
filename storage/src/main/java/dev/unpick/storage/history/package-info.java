/** The append-only history: compressed segments of records, and an index in merged runs. */
@NullMarked
package dev.unpick.storage.history;

import org.jspecify.annotations.NullMarked;

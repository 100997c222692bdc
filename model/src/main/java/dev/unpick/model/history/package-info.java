/** The provenance record: what an action was, what it saw and did, and what repairs made of it. */
@NullMarked
package dev.unpick.model.history;

import org.jspecify.annotations.NullMarked;

/** Deletes erased keys' rows in the database, and takes them out of its journal. */
@NullMarked
package dev.unpick.attach.erase;

import org.jspecify.annotations.NullMarked;

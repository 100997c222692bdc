/** Puts the journal into a database, checks it, and takes it out again. */
@NullMarked
package dev.unpick.attach.setup;

import org.jspecify.annotations.NullMarked;

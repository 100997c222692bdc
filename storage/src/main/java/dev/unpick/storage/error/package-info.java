/** The ways in which a store fails, by what its host should do next. */
@NullMarked
package dev.unpick.storage.error;

import org.jspecify.annotations.NullMarked;

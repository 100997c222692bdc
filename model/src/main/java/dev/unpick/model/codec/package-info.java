/** The binary forms of everything that is stored or sent between groups. */
@NullMarked
package dev.unpick.model.codec;

import org.jspecify.annotations.NullMarked;

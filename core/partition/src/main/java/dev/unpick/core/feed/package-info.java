/** A partition's log of changed rows, which it keeps only while somebody follows it. */
@NullMarked
package dev.unpick.core.feed;

import org.jspecify.annotations.NullMarked;

/**
 * What the coordinator and the partitions exchange to find the effects that hang on open decisions.
 */
@NullMarked
package dev.unpick.core.review;

import org.jspecify.annotations.NullMarked;

/**
 * What a node asks of a partition or the coordinator, and what comes back. All of it maps to JSON.
 */
@NullMarked
package dev.unpick.model.api;

import org.jspecify.annotations.NullMarked;

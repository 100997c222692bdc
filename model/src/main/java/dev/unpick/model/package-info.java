/**
 * The vocabulary that every other module shares: positions, values, rows and the catalog of
 * services.
 */
@NullMarked
package dev.unpick.model;

import org.jspecify.annotations.NullMarked;

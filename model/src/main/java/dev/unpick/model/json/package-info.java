/**
 * The JSON that every action reads and writes, without Jackson's machinery. Jackson defines what is
 * right, and the tests hold this package to it.
 */
@NullMarked
package dev.unpick.model.json;

import org.jspecify.annotations.NullMarked;

/**
 * Rules that say which columns follow from others, and which inserted rows call a service: reading
 * them, installing them, and applying them to the journal's commits.
 */
@NullMarked
package dev.unpick.attach.rules;

import org.jspecify.annotations.NullMarked;

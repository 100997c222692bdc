/**
 * A partition's side of repair: draft privately in position order, and publish only what is final.
 */
@NullMarked
package dev.unpick.core.repair;

import org.jspecify.annotations.NullMarked;

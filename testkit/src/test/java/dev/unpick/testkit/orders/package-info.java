/** Orders on top of orders. */
@NullMarked
package dev.unpick.testkit.orders;

import org.jspecify.annotations.NullMarked;

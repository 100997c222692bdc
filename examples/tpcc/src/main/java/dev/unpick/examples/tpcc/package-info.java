/**
 * The three writing transactions of TPC-C, as services. It shows repair on a schema that was not
 * designed for it, and is no TPC benchmark. Money is in cents, and rates are in hundredths of a
 * percent.
 */
@NullMarked
package dev.unpick.examples.tpcc;

import org.jspecify.annotations.NullMarked;

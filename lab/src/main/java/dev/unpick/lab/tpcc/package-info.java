/** TPC-C as an application to repair: its rows, its terminals and its conditions. */
@NullMarked
package dev.unpick.lab.tpcc;

import org.jspecify.annotations.NullMarked;

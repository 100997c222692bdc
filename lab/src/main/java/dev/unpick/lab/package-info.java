/** The oracle, the simulator, load, faults and benchmarks. */
@NullMarked
package dev.unpick.lab;

import org.jspecify.annotations.NullMarked;

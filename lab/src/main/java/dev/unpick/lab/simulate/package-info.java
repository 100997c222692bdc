/**
 * The real engine on one seeded thread, over generated applications, traffic, orders and faults. A
 * seed and a commit repeat a run exactly.
 */
@NullMarked
package dev.unpick.lab.simulate;

import org.jspecify.annotations.NullMarked;

/** The real engine on one thread and a fake clock, for tests of services and for simulation. */
@NullMarked
package dev.unpick.testkit;

import org.jspecify.annotations.NullMarked;

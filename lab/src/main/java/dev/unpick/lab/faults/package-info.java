/** Breaks a real cluster while it repairs, and checks the promises from outside. */
@NullMarked
package dev.unpick.lab.faults;

import org.jspecify.annotations.NullMarked;

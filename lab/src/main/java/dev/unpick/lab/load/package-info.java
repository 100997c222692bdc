/**
 * Traffic on a fixed schedule: what is sent and when, how long it took, and what was acknowledged.
 */
@NullMarked
package dev.unpick.lab.load;

import org.jspecify.annotations.NullMarked;

/** Ports for the servers that tests start. Only tests use it. */
@NullMarked
package dev.unpick.ports;

import org.jspecify.annotations.NullMarked;

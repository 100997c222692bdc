/** Whatever reads or converts the keyed values of format 1, which release 0.3.0 wrote. */
@NullMarked
package dev.unpick.core.upgrade;

import org.jspecify.annotations.NullMarked;

/** A mail server and a carrier to send effects to, and the check of what they received. */
@NullMarked
package dev.unpick.lab.standin;

import org.jspecify.annotations.NullMarked;

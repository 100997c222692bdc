/**
 * Tidewell's traffic: the firm's rows, an ordinary day, and the night that its pricing agent went
 * wrong.
 */
@NullMarked
package dev.unpick.lab.tidewell;

import org.jspecify.annotations.NullMarked;

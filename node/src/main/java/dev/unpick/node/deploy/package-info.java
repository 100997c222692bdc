/**
 * Runs the services and jars that {@code unpick deploy} has sent, in place of those on the machine.
 */
@NullMarked
package dev.unpick.node.deploy;

import org.jspecify.annotations.NullMarked;

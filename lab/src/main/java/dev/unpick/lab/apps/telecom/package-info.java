/** A prepaid mobile network whose bundles were sold with too few minutes. */
@NullMarked
package dev.unpick.lab.apps.telecom;

import org.jspecify.annotations.NullMarked;

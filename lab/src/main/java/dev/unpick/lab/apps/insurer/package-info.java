/** A health insurer, whose enrolment agent drops families that are still covered. */
@NullMarked
package dev.unpick.lab.apps.insurer;

import org.jspecify.annotations.NullMarked;

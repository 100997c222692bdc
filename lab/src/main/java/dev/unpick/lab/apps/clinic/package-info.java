/** Outpatient clinics whose hours were cut, so that patients were put off or left waiting. */
@NullMarked
package dev.unpick.lab.apps.clinic;

import org.jspecify.annotations.NullMarked;

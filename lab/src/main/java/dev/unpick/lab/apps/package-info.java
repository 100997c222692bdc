/** What {@code lab bench app NAME} asks of an application. Each subpackage is one. */
@NullMarked
package dev.unpick.lab.apps;

import org.jspecify.annotations.NullMarked;

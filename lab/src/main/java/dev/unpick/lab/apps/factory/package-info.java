/** A factory whose bills of materials asked for too much. */
@NullMarked
package dev.unpick.lab.apps.factory;

import org.jspecify.annotations.NullMarked;

/** An attached database as the engine sees it: a built-in service, and what its adapter reports. */
@NullMarked
package dev.unpick.model.attach;

import org.jspecify.annotations.NullMarked;

/** What a partition keeps about its attached database, beside the service's own rows. */
@NullMarked
package dev.unpick.core.attach;

import org.jspecify.annotations.NullMarked;

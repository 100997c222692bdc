/** What partitions report to the coordinator, and what it directs them to do. */
@NullMarked
package dev.unpick.core.control;

import org.jspecify.annotations.NullMarked;

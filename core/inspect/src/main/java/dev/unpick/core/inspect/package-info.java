/** Answers about a whole cluster, put together from its partitions' bounded answers. */
@NullMarked
package dev.unpick.core.inspect;

import org.jspecify.annotations.NullMarked;

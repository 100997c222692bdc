/** Which nodes a cluster has, and where each group should be. All of it maps to JSON. */
@NullMarked
package dev.unpick.model.topology;

import org.jspecify.annotations.NullMarked;

/** Commands that start, stop and look after nodes. */
@NullMarked
package dev.unpick.cli.cluster;

import org.jspecify.annotations.NullMarked;

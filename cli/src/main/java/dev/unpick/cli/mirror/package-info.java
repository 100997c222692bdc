/** Keeps PostgreSQL tables equal to Unpick's, by following the change feed. */
@NullMarked
package dev.unpick.cli.mirror;

import org.jspecify.annotations.NullMarked;

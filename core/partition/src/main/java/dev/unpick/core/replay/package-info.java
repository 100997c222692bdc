/**
 * The replay of one key, as a worker runs it. It reads what is committed and returns values: it
 * touches nothing that the partition's thread changes, except for {@link RemoteValues}.
 */
@NullMarked
package dev.unpick.core.replay;

import org.jspecify.annotations.NullMarked;

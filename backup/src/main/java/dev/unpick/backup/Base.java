package dev.unpick.backup;

import dev.unpick.storage.CheckpointIncrement;
import java.util.Map;

/**
 * A group's store as of one batch, from which a restore replays the log.
 *
 * @param keys by file, the name of its object. Most were uploaded for earlier bases
 */
record Base(Id id, CheckpointIncrement checkpoint, Map<String, String> keys) {
  /** The time is its last batch's. See {@link Progress#chain}. */
  record Id(int group, long time, long chain) {}
}

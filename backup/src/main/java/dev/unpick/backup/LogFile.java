package dev.unpick.backup;

import java.util.List;

/**
 * One node's upload of one round: a chunk of batches for each group that has any, and then an
 * {@link Index} with the node's head. So the number of requests does not grow with the number of
 * groups.
 *
 * @param time no commit time in it is later
 */
record LogFile(long time, long indexOffset, int indexBytes, String node) {
  /** It has the progress of every group that the node leads, idle ones too. */
  record Index(Deployed deployed, List<Progress> groups, List<Chunk> chunks) {}

  /** A zstd frame, with a group's batches after one commit time and up to another. */
  record Chunk(int group, long chain, long after, long last, long offset, int bytes) {}

  /** A chunk, and where it is. */
  record Located(LogFile file, Chunk chunk) {}
}

package dev.unpick.backup;

import java.util.concurrent.TimeUnit;

/**
 * How far one group has been backed up.
 *
 * @param chain the time of the base from which its batches follow without a break, or 0 if they do
 *     from the first
 * @param through no batch after the last has a commit time up to this
 * @param checked when its latest base was made or last found sound, or 0
 * @param bytesUntilBase how much more log makes a new base worth its cost
 */
record Progress(
    int group,
    long lineage,
    long chain,
    LedGroup.Point last,
    long through,
    long checked,
    long bytesUntilBase) {
  private static final long LEAST_LOG_BYTES = 128 << 20;

  /** So a restore reads no more log than this, and older log can be pruned. */
  private static final long BASE_EVERY_MICROS = TimeUnit.HOURS.toMicros(1);

  /** Of a group that has done nothing up to a time. */
  static Progress empty(int group, long through) {
    return new Progress(group, 0, 0, LedGroup.Point.START, through, 0, LEAST_LOG_BYTES);
  }

  static Progress newChain(LedGroup group, LedGroup.Point base) {
    long time = base.time().micros();
    return new Progress(group.number(), group.lineage(), time, base, time, time, LEAST_LOG_BYTES);
  }

  Progress advance(LedGroup.Point next, long nextThrough, long bytes) {
    return new Progress(
        group,
        lineage,
        chain,
        next,
        Math.max(through, nextThrough),
        checked,
        bytesUntilBase - bytes);
  }

  Progress withBase(Base base, long checkedAt) {
    long bytes = Math.max(LEAST_LOG_BYTES, base.checkpoint().valueBytes());
    return new Progress(
        group, lineage, chain, last, through, Math.max(base.id().time(), checkedAt), bytes);
  }

  Progress inLineage(long other) {
    return new Progress(group, other, chain, last, through, checked, bytesUntilBase);
  }

  /** Whether it may have done anything by a time. */
  boolean mayHaveRunBy(long micros) {
    long origin = last.time().origin();
    return origin == 0 ? through < micros : origin <= micros;
  }

  /** An idle group's is only checked. */
  boolean needsBase() {
    return bytesUntilBase <= 0
        || (last.batch() != 0
            && through - Math.max(checked, last.time().origin()) >= BASE_EVERY_MICROS);
  }

  /** Whether this lineage, and this chain, had begun by a time. */
  boolean hasBegunBy(long micros) {
    return Math.max(TimeUnit.MILLISECONDS.toMicros(lineage), chain) <= micros;
  }

  /** Whether a chain that begins at a time is of nodes that a resume had left out of this one. */
  boolean outranks(long otherLineage, long otherChain) {
    return otherLineage < lineage && otherChain <= through;
  }

  static Progress later(Progress one, Progress other) {
    Progress ahead = other.through > one.through ? other : one;
    Progress behind = other.through > one.through ? one : other;
    return behind.outranks(ahead.lineage, ahead.chain) ? behind : ahead;
  }
}

package dev.unpick.backup;

/**
 * The cut that an incarnation was restored from. A group that has uploaded nothing since is taken
 * from there again.
 *
 * @param stragglers see {@link Cut#digest}
 */
public record Parent(String incarnation, long micros, int stragglers) {
  public static Parent of(Cut cut) {
    return new Parent(cut.incarnation(), cut.micros(), cut.digest());
  }
}

package dev.unpick.core.control;

/** Orders the reports or directives of one leader. */
public record Version(long tenure, long count) {
  public static final Version NONE = new Version(-1, 0);

  /** Only the stamps that go with them tell which of two leaders is the later. */
  public boolean replaces(Version other) {
    return tenure != other.tenure || count > other.count;
  }
}

package dev.unpick.core.control;

/** Orders the reports or directives of one group, across its leaders. */
public record Version(long term, long count) {
  public static final Version NONE = new Version(-1, 0);

  public boolean isAfter(Version other) {
    return term != other.term ? term > other.term : count > other.count;
  }
}

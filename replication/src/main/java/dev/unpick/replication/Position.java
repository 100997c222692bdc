package dev.unpick.replication;

/** An entry's place in a log. Of two logs, the one with the greater last position is the better. */
public record Position(long term, long index) implements Comparable<Position> {
  public static final Position START = new Position(0, 0);

  @Override
  public int compareTo(Position other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }

  public boolean reaches(Position other) {
    return compareTo(other) >= 0;
  }
}

package dev.unpick.sdk;

/**
 * A field, as declared by its {@link Table}.
 *
 * @param number its place in the table, from 1; cell 0 is whether the row exists
 */
@SuppressWarnings("UnusedTypeParameter") // It types the context's reads and writes.
public record Field<T>(Table table, String name, Type type, int number) implements Writable {
  /** What a field holds. */
  public enum Type {
    TEXT,
    INTEGER,
    DECIMAL,
    FLAG,
    BYTES,
    COUNTER
  }

  @Override
  public String toString() {
    return table + "." + name;
  }
}

package dev.unpick.core.state;

import java.util.Objects;

/** One stored value that is always in memory. */
public final class Register<V> {
  private final StateTable<Boolean, V> table;
  private V value;

  Register(StateTable<Boolean, V> table, V initial) {
    this.table = table;
    value = Objects.requireNonNullElse(table.get(true), initial);
  }

  public V get() {
    return value;
  }

  public void set(V next) {
    value = next;
    table.put(true, next);
  }

  /** See {@link StateTable#putLazily}. */
  public void setLazily(V next) {
    value = next;
    table.putLazily(true, next);
  }
}

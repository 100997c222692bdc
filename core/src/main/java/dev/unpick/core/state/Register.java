package dev.unpick.core.state;

import java.util.Objects;

/** One stored value that is always in memory. */
public final class Register<V> {
  private final StateTable<Boolean, V> shelf;
  private V value;

  Register(StateTable<Boolean, V> shelf, V initial) {
    this.shelf = shelf;
    value = Objects.requireNonNullElse(shelf.get(true), initial);
  }

  public V get() {
    return value;
  }

  public void set(V next) {
    value = next;
    shelf.put(true, next);
  }

  /** See {@link StateTable#putLazily}. */
  public void setLazily(V next) {
    value = next;
    shelf.putLazily(true, next);
  }
}

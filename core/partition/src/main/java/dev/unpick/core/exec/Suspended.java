package dev.unpick.core.exec;

/** Abandons a run that needs something that is not at hand. It is started again when that is. */
public final class Suspended extends RuntimeException {
  private static final long serialVersionUID = 1;

  public Suspended() {
    super(null, null, false, false);
  }
}

package dev.unpick.lab.simulate;

/** A checker has seen a promise broken. */
final class Violation extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String checker;

  Violation(Class<?> checker, String detail) {
    super(detail, null, false, false);
    this.checker = checker.getSimpleName();
  }

  String checker() {
    return checker;
  }
}

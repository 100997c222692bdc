package dev.unpick.lab.simulate;

import java.util.List;

/** A checker has seen a promise broken. */
final class Violation extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String checker;

  Violation(Class<?> checker, String detail) {
    this(checker.getSimpleName(), detail);
  }

  private Violation(String checker, String detail) {
    super(detail, null, false, false);
    this.checker = checker;
  }

  Violation after(List<String> events) {
    return new Violation(checker, getMessage() + "\n  " + String.join("\n  ", events));
  }

  String checker() {
    return checker;
  }
}

package dev.unpick.attach.rules;

/** What is wrong with one rule. */
final class Mistake extends RuntimeException {
  private static final long serialVersionUID = 1;

  Mistake(String message) {
    super(message);
  }

  Mistake(String message, Exception cause) {
    super(message, cause);
  }

  static void unless(boolean sound, String message) {
    if (!sound) {
      throw new Mistake(message);
    }
  }
}

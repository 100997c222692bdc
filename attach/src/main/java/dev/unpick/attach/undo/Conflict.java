package dev.unpick.attach.undo;

/** Why some steps cannot be carried out as the database now is. */
final class Conflict extends RuntimeException {
  private static final long serialVersionUID = 1;

  Conflict(String reason) {
    super(reason, null, false, false);
  }
}

package dev.unpick.verify;

/** A repair cannot be verified. That says nothing about whether it is right. */
public final class VerifyException extends RuntimeException {
  private static final long serialVersionUID = 1;

  VerifyException(String message) {
    super(message);
  }

  VerifyException(String message, Throwable cause) {
    super(message, cause);
  }
}

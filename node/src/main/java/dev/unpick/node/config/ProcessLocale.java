package dev.unpick.node.config;

import java.util.Locale;

/**
 * Keeps the machine's locale out of all that Unpick, its libraries and services' handlers format.
 */
public final class ProcessLocale {

  private ProcessLocale() {}

  /**
   * Every main method begins with this. Replicas on machines with different settings must run a
   * handler alike. It is not the root locale, which has no full names for months and days.
   */
  public static void pin() {
    Locale.setDefault(Locale.US);
  }
}

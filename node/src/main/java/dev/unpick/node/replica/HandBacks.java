package dev.unpick.node.replica;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Lets a node's busy leaders go back to another gradually: none while that one is cold, then one in
 * a second, and twice as many in each next. So it compiles a leader's code under a part of the
 * load. Thread-safe.
 */
final class HandBacks {
  private static final class Window {
    int allowed = 1;
    int asked;
  }

  private final Predicate<String> isCold;
  private final Map<String, Window> windows = new HashMap<>();

  HandBacks(Predicate<String> isCold) {
    this.isCold = isCold;
  }

  /** Whether one more may go now. */
  synchronized boolean admit(String node) {
    if (isCold.test(node)) {
      return false;
    }
    Window window = windows.computeIfAbsent(node, _ -> new Window());
    return ++window.asked <= window.allowed;
  }

  /** Once a second. */
  synchronized void endRound() {
    windows.values().removeIf(window -> window.asked <= window.allowed);
    for (Window window : windows.values()) {
      window.allowed *= 2;
      window.asked = 0;
    }
  }
}

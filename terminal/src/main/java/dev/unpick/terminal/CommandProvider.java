package dev.unpick.terminal;

import java.util.List;

/**
 * A jar's further commands for {@code unpick}, which finds it as a {@link java.util.ServiceLoader}
 * does.
 */
public interface CommandProvider {
  /** Classes with picocli's {@code Command} annotation. */
  List<Class<?>> commands();
}

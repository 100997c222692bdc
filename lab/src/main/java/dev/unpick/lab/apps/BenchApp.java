package dev.unpick.lab.apps;

import dev.unpick.sdk.ServiceProvider;
import java.util.function.Consumer;

/**
 * An application to repair. {@code lab bench app NAME} runs the public class {@code App} of the
 * subpackage NAME.
 */
public interface BenchApp {
  /** An instance of a public class that uses only the SDK and the JDK, since the nodes load it. */
  ServiceProvider services();

  /** Writes the history and the live traffic. It is called once, before {@link #check}. */
  void write(AppScript script);

  /** Reports each business rule that the rows break. It runs before and after the repair. */
  void check(AppRows rows, Consumer<String> broken);
}

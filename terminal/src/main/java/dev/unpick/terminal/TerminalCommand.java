package dev.unpick.terminal;

import java.util.concurrent.Callable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A command that tells people what it does, and with {@code --json} gives scripts its result. */
public abstract class TerminalCommand implements Callable<Integer> {
  public static final String JSON_OPTION = "--json";

  /** The exit code of a command that worked, and found something that needs a person. */
  public static final int NEEDS_ATTENTION = 3;

  @Spec
  @SuppressWarnings("NullAway.Init") // Picocli sets it.
  private CommandSpec spec;

  @Option(
      names = JSON_OPTION,
      order = 1000,
      description = "Print the result as one JSON object on the last line.")
  private boolean json;

  /**
   * Does the work. To fail with a message, throw a {@link CommandFailure}.
   *
   * @return the result, a record or a map, which becomes a JSON object
   */
  protected abstract Object run(Terminal terminal) throws Exception;

  /** For a mistake in the arguments that their annotations cannot find. */
  protected final ParameterException usage(String message) {
    return new ParameterException(spec.commandLine(), message);
  }

  /** A result that decides the exit code, as a check's does. It is not named like a getter. */
  public interface Judged {
    int exitCode();
  }

  @Override
  public final Integer call() throws Exception {
    try (var terminal = Terminal.of(spec.commandLine(), json)) {
      Object result = run(terminal);
      terminal.result(result);
      return result instanceof Judged judged ? judged.exitCode() : 0;
    }
  }
}

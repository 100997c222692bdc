package dev.unpick.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.unpick.backup.objects.BackupException;
import dev.unpick.model.Enums;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Refusal;
import dev.unpick.node.local.LocalFailure;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.TerminalCommand;
import dev.unpick.verify.VerifyException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns what a command throws into a message. Only a bug gets a stack trace. */
final class Failures {
  private Failures() {}

  static int usage(ParameterException mistake, String[] arguments) {
    CommandLine line = mistake.getCommandLine();
    report(line, List.of(arguments), messageOf(mistake));
    if (!List.of(arguments).contains(TerminalCommand.JSON_OPTION)
        && !UnmatchedArgumentException.printSuggestions(mistake, line.getErr())) {
      line.getErr()
          .println(
              line.getSubcommands().isEmpty()
                  ? line.getHelp().fullSynopsis().strip()
                  : line.getUsageMessage());
    }
    return ExitCode.USAGE;
  }

  static int execution(Exception failure, CommandLine line, ParseResult parsed) {
    Throwable cause = unwrap(failure);
    String message =
        switch (cause) {
          case NoSuchFileException missing -> "There is no file " + missing.getFile();
          case AccessDeniedException denied -> "Permission was denied for " + denied.getFile();
          case Refusal refused -> refused.getMessage() + " (" + name(refused.problem()) + ")";
          case JsonProcessingException json ->
              "That is not valid JSON: " + json.getOriginalMessage();
          case CommandFailure _,
              BackupException _,
              LocalFailure _,
              VerifyException _,
              IllegalArgumentException _,
              IOException _ ->
              messageOf(cause);

          default -> {
            cause.printStackTrace(line.getErr());
            yield cause.toString();
          }
        };
    report(line, parsed.originalArgs(), message);
    return ExitCode.SOFTWARE;
  }

  private static String name(Problem problem) {
    return Enums.word(problem);
  }

  private static Throwable unwrap(Throwable failure) {
    boolean wrapper =
        failure instanceof CompletionException
            || failure instanceof ExecutionException
            || failure instanceof UncheckedIOException;
    return wrapper && failure.getCause() != null ? unwrap(failure.getCause()) : failure;
  }

  private static String messageOf(Throwable failure) {
    return Objects.requireNonNullElse(failure.getMessage(), failure.toString());
  }

  private static void report(CommandLine line, List<String> arguments, String message) {
    try (var terminal = Terminal.of(line, arguments.contains(TerminalCommand.JSON_OPTION))) {
      terminal.warn("unpick: " + message);
      terminal.result(Map.of("error", message));
    }
  }
}

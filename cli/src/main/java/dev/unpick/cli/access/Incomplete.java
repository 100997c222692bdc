package dev.unpick.cli.access;

import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.Json;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.TerminalCommand;
import dev.unpick.terminal.Words;
import java.util.List;
import java.util.Set;

/** A command's result that lacks what some silent groups hold. */
record Incomplete(@JsonValue ObjectNode result) implements TerminalCommand.Judged {
  /** Returns the result itself if no group is missing. */
  static Object ifMissing(Set<String> missing, Object result, Terminal terminal) {
    if (missing.isEmpty()) {
      return result;
    }
    terminal.say("\nThis is INCOMPLETE: " + Words.some(List.copyOf(missing)) + " did not answer.");
    ObjectNode json = Json.MAPPER.valueToTree(result);
    return new Incomplete(json.putPOJO("missing", missing));
  }

  @Override
  public int exitCode() {
    return TerminalCommand.NEEDS_ATTENTION;
  }
}

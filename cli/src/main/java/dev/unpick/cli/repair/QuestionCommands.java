package dev.unpick.cli.repair;

import dev.unpick.cli.access.ConnectedCommand;
import dev.unpick.cli.access.Connection;
import dev.unpick.cli.access.PageOptions;
import dev.unpick.cli.access.ReasonOption;
import dev.unpick.model.api.Question;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.QuestionItem;
import dev.unpick.terminal.ChangeText;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.QuestionText;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.Words;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code unpick decision} that are about a repair's questions. */
@SuppressWarnings("NullAway.Init") // Picocli sets what is required.
final class QuestionCommands {
  private QuestionCommands() {}

  @Command(
      name = "show",
      description = "Show a repair's question and its list, the likely items first.")
  static final class Show extends ConnectedCommand {
    @Parameters(paramLabel = "QUESTION", description = "Its id, from `decision list`.")
    private String id;

    @Mixin private PageOptions page = new PageOptions();

    record Shown(Question question, List<QuestionItem> items, @Nullable String next) {}

    @Override
    protected Object run(Terminal terminal, Connection connection) {
      var key = Question.Key.parse(id);
      Question question = key.among(connection.repair(key.repair()).questions());
      terminal.say(QuestionText.question(question) + "\n");
      Page<QuestionItem> shown =
          question.count() == 0
              ? new Page<>(List.of(), null)
              : page.show(
                  terminal,
                  paging -> connection.listings().questionItems(id, paging),
                  QuestionText::item);
      var next = new ArrayList<String>();
      if (shown.items().stream().anyMatch(item -> item.label() != null && !item.undone())) {
        next.add(
            "unpick decision undo ACTION... --question " + Words.quoted(id) + " --reason TEXT");
      }
      next.add(
          "unpick decision close %s --seen %d%s --reason TEXT"
              .formatted(
                  Words.quoted(id),
                  question.count(),
                  question.kind() == Question.Kind.UNSEEN_READERS ? " --accept-untraced" : ""));
      if (question.open()) {
        terminal.say("\n" + ChangeText.block("Next", next));
      }
      return new Shown(question, shown.items(), shown.next());
    }
  }

  @Command(name = "close", description = "Close questions, once you have dealt with their lists.")
  static final class Close extends ConnectedCommand {
    @Parameters(
        paramLabel = "QUESTION",
        arity = "1..*",
        description = "Ids from `decision list`. Several give a JSON list.")
    private List<String> ids;

    @Option(
        names = "--accept-untraced",
        description =
            "For unseen-readers: accepts that other work which read the values may stay wrong.")
    private boolean acceptsUntraced;

    @Option(
        names = "--seen",
        paramLabel = "COUNT",
        description = "From `decision show`: refuses if the list has grown since.")
    private @Nullable Long seen;

    @Mixin private ReasonOption reason = new ReasonOption();

    @Override
    protected Object run(Terminal terminal, Connection connection) {
      List<Question.Key> keys = ids.stream().map(Question.Key::parse).distinct().toList();
      if (seen != null && keys.size() > 1) {
        throw new CommandFailure("--seen is the count of one question, so close them one by one");
      }
      if (!acceptsUntraced
          && keys.stream().anyMatch(it -> it.kind() == Question.Kind.UNSEEN_READERS)) {
        throw new CommandFailure(
            "Closing this traces nothing, and work that read those values may still be wrong. Add"
                + " --accept-untraced to accept that");
      }
      var closed = new ArrayList<Question>();
      for (Question.Key key : keys) {
        RepairView repair =
            connection.inspector().closeQuestion(key.toString(), seen, reason.text());
        terminal.say("Question " + key + " is closed.");
        closed.add(key.among(repair.questions()));
      }
      return ids.size() == 1 ? closed.getFirst() : closed;
    }
  }
}

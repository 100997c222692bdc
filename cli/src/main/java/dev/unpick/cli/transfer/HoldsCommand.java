package dev.unpick.cli.transfer;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.cli.access.ConnectedCommand;
import dev.unpick.cli.access.Connection;
import dev.unpick.cli.access.ReasonOption;
import dev.unpick.model.Json;
import dev.unpick.model.api.Holdings;
import dev.unpick.model.view.Decided;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.Words;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code unpick decision holds}. */
@Command(
    name = "holds",
    description = "After a loss, say what a receiver holds: of one effect, or of a group's kind.",
    footer = {
      "",
      "A file has a line for each thing that stands. A payload of null says that nothing does:",
      "  reference,key,payload",
      "  order-17,5f3a.2-6ba1694756d84-13a1.2,\"{\"\"cents\"\": 700}\"",
      "  order-18,,null",
      "JSON Lines has objects with the same members. Either may have the receiver's answer."
    })
public final class HoldsCommand extends ConnectedCommand {
  /** Well below the limit on a body, at three bytes each. */
  private static final int CHARS_PER_ORDER = 2_000_000;

  @Parameters(paramLabel = "ID", description = "The decisions, unless --group is given.")
  private List<String> ids = new ArrayList<>();

  @Option(
      names = "--group",
      paramLabel = "GROUP",
      description = "Every effect of this group's kind, also in later repairs.")
  private @Nullable String group;

  @Option(names = "--file", paramLabel = "FILE", description = "A .csv or .jsonl file.")
  private @Nullable Path file;

  @Option(
      names = "--others",
      paramLabel = "WORD",
      description =
          "With --group, the references that no file lists are: unchanged, if the receiver got"
              + " nothing about them in the lost time, or empty, if nothing stands under them.")
  private Holdings.@Nullable Others others;

  @Option(names = "--nothing", description = "Nothing stands of these effects.")
  private boolean nothing;

  @Option(names = "--payload", paramLabel = "JSON", description = "What stands of one effect.")
  private @Nullable String payload;

  @Option(names = "--sent-key", paramLabel = "KEY", description = "With --payload, its key.")
  private @Nullable String sentKey;

  @Option(names = "--answer", paramLabel = "JSON", description = "With --payload, its answer.")
  private @Nullable String answer;

  @Option(names = "--seen", paramLabel = "MARK", description = "With ids, from `decision list`.")
  private @Nullable String seen;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "csv or jsonl. Default: from the file's name.")
  private @Nullable FileFormat format;

  @Mixin private TextOptions saved = new TextOptions();
  @Mixin private ReasonOption reason = new ReasonOption();

  @Override
  protected Object run(Terminal terminal, Connection connection) throws IOException {
    long forms = Stream.of(nothing, payload != null, file != null).filter(it -> it).count();
    boolean fits =
        group == null
            ? !ids.isEmpty() && forms == 1
            : ids.isEmpty() && !nothing && payload == null && (file != null || others != null);
    if (!fits || (payload == null && (sentKey != null || answer != null))) {
      throw new CommandFailure(
          "Give ids with one of --nothing, --payload and --file, or --group with --file or"
              + " --others");
    }
    List<Holdings.Item> held = held();
    if (group == null) {
      DecisionOrder order = DecisionOrder.of("holds", reason.text(), ids).asSeen(seen);
      Decided decided = give(connection, order, new Holdings(held, others));
      if (decided.refusal() != null) {
        throw new CommandFailure(decided.refusal());
      }
      terminal.say("Saved \"holds\" for " + Words.count(decided.count(), "decision") + ".");
      return decided;
    }
    List<List<Holdings.Item>> pages = pages(held);
    for (int page = 0; page < pages.size(); page++) {
      // The others are known only once all that is listed has been saved.
      var part = new Holdings(pages.get(page), page == pages.size() - 1 ? others : null);
      var _ = give(connection, DecisionOrder.ofGroup("holds", reason.text(), group), part);
    }
    terminal.say(
        "Saved %s. `unpick decision list` shows what that does not settle."
            .formatted(Words.count(held.size(), "line")));
    return new Decided(held.size(), null, 0, false);
  }

  private static Decided give(Connection connection, DecisionOrder order, Holdings holdings) {
    return connection.inspector().decide(order.withInput(Json.MAPPER.valueToTree(holdings)));
  }

  private List<Holdings.Item> held() throws IOException {
    if (file != null) {
      return new HoldingsFile(new RecordFile(file, format, saved)).read();
    }
    return payload == null
        ? List.of()
        : List.of(new Holdings.Item(null, null, tree(payload), sentKey, tree(answer)));
  }

  private static @Nullable JsonNode tree(@Nullable String json) {
    return json == null ? null : Json.readBody(json, JsonNode.class);
  }

  /** An order says all that stands under a reference, so its lines stay together. */
  private static List<List<Holdings.Item>> pages(List<Holdings.Item> held) {
    var pages = new ArrayList<List<Holdings.Item>>(List.of(new ArrayList<>()));
    long chars = 0;
    for (List<Holdings.Item> lines :
        held.stream()
            .collect(
                groupingBy(
                    it -> Objects.requireNonNull(it.reference()), LinkedHashMap::new, toList()))
            .values()) {
      if (chars >= CHARS_PER_ORDER) {
        pages.add(new ArrayList<>());
        chars = 0;
      }
      pages.getLast().addAll(lines);
      chars += Json.write(lines).length();
    }
    return pages;
  }
}

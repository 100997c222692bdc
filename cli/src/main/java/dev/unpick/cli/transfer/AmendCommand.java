package dev.unpick.cli.transfer;

import static dev.unpick.client.UnpickClient.await;

import dev.unpick.cli.access.ConnectedCommand;
import dev.unpick.cli.access.Connection;
import dev.unpick.cli.access.ReasonOption;
import dev.unpick.cli.repair.Following;
import dev.unpick.client.Operator;
import dev.unpick.client.RefusedException;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.Amendment;
import dev.unpick.model.view.AmendmentOrder;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.Words;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code unpick amend}. */
@Command(
    name = "amend",
    description = "Plan to undo chosen actions, or to run them with other input. It blocks nobody.",
    footer = {
      "",
      "CSV has the column action, and undo or one for each value to change:",
      "  action,undo,fields.price",
      "  1-1799161500123456,,450",
      "  2-1799161500123999,yes,",
      "JSON Lines has an object for each:",
      "  {\"action\": \"1-1799161500123456\", \"input\": {\"fields\": {\"price\": 450}}}",
      "  {\"action\": \"2-1799161500123999\", \"undo\": true}"
    })
@SuppressWarnings("NullAway.Init") // Picocli sets what is required.
public final class AmendCommand extends ConnectedCommand {
  private static final int ORDERS_AT_ONCE = 4;

  /** Well below the limit on a body, at three bytes each. */
  private static final int CHARS_PER_ORDER = 2_000_000;

  @Parameters(
      paramLabel = "FILE",
      description = "A .csv or .jsonl file of up to a million actions.")
  private Path path;

  @Mixin private ReasonOption reason = new ReasonOption();

  @Option(names = "--plan", paramLabel = "ID", description = "Add them to this plan.")
  private @Nullable Long plan;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "csv or jsonl. Default: from the file's name.")
  private @Nullable FileFormat format;

  @Mixin private TextOptions saved = new TextOptions();

  @Option(
      names = "--ignore",
      split = ",",
      paramLabel = "COLUMN",
      description = "Leave these columns out.")
  private List<String> ignored = new ArrayList<>();

  private final ArrayDeque<CompletableFuture<?>> sent = new ArrayDeque<>();
  private final List<Amendment> unsent = new ArrayList<>();
  private long unsentChars;

  @Override
  protected Object run(Terminal terminal, Connection connection)
      throws IOException, InterruptedException {
    var file = new AmendmentFile(new RecordFile(path, format, saved), ignored);
    int count = check(file);
    Operator operator = connection.operator();
    long id = await(operator.amend(new AmendmentOrder(List.of(), reason.text(), plan, true))).id();
    try {
      file.read(
          (amendment, line) -> {
            unsent.add(amendment);
            unsentChars += Json.write(amendment).length();
            if (unsent.size() == AmendmentOrder.MAX_PER_ORDER || unsentChars >= CHARS_PER_ORDER) {
              flush(operator, id, ORDERS_AT_ONCE - 1);
              terminal.progress("sending line " + Words.number(line));
            }
          });
      flush(operator, id, 0);
      await(operator.amend(new AmendmentOrder(List.of(), reason.text(), id, false)));
    } catch (RefusedException refused) {
      if (plan != null || refused.problem().retryable()) {
        terminal.warn(
            "Plan %d has only a part of the file, and cannot be applied. Send it again with --plan %d, or discard the plan."
                .formatted(id, id));
      } else {
        await(operator.discard(id, "Its file was refused"));
        terminal.warn("Nothing was planned.");
      }
      throw refused;
    }
    terminal.say(
        "Plan %d has the %s. It goes on if you interrupt this.\n"
            .formatted(id, Words.count(count, "amendment")));
    return new Following(terminal, connection, id).finish();
  }

  /** Returns how many there are. */
  private int check(AmendmentFile file) throws IOException {
    var lines = new HashMap<ActionId, Long>();
    file.read(
        (amendment, line) -> {
          Long earlier = lines.put(amendment.action(), line);
          if (earlier != null) {
            throw new CommandFailure(
                "%s line %d: %s is also on line %d"
                    .formatted(path, line, amendment.action(), earlier));
          }
          if (lines.size() > AmendmentOrder.MAX_PER_REPAIR) {
            throw new CommandFailure(path + " has more than a million actions. Split it");
          }
        });
    if (lines.isEmpty()) {
      throw new CommandFailure(path + " names no action");
    }
    return lines.size();
  }

  private void flush(Operator operator, long id, int mayRemain) {
    if (!unsent.isEmpty()) {
      sent.add(send(operator, id, List.copyOf(unsent)));
    }
    unsent.clear();
    unsentChars = 0;
    while (sent.size() > mayRemain) {
      await(sent.removeFirst());
    }
  }

  /** Only the cluster knows how large the inputs are that these change. */
  private CompletableFuture<RepairView> send(Operator operator, long id, List<Amendment> some) {
    int half = some.size() / 2;
    return operator
        .amend(new AmendmentOrder(some, reason.text(), id, true))
        .exceptionallyCompose(
            failure -> {
              Throwable cause =
                  failure instanceof CompletionException ? failure.getCause() : failure;
              return half > 0
                      && cause instanceof RefusedException refused
                      && refused.problem() == Problem.TOO_LARGE
                  ? send(operator, id, some.subList(0, half))
                      .thenCompose(_ -> send(operator, id, some.subList(half, some.size())))
                  : CompletableFuture.failedFuture(failure);
            });
  }
}

package dev.unpick.cli.transfer;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.cli.access.ConnectedCommand;
import dev.unpick.cli.access.Connection;
import dev.unpick.cli.access.QualifiedName;
import dev.unpick.cli.access.RangeOptions;
import dev.unpick.cli.data.FieldTypes;
import dev.unpick.model.Json;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.ActionLabel;
import dev.unpick.model.view.AffectedAction;
import dev.unpick.model.view.AuditLine;
import dev.unpick.model.view.DecisionRecord;
import dev.unpick.model.view.Diff;
import dev.unpick.model.view.OutsideEffect;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.RepairSummary;
import dev.unpick.terminal.ChangeText;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.RepairText;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.Words;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code unpick export}. */
@Command(
    name = "export",
    description = "Write rows, history or a repair's audit report to a file.",
    subcommands = {
      ExportCommand.Rows.class,
      ExportCommand.History.class,
      ExportCommand.Audit.class
    })
@SuppressWarnings("NullAway.Init") // Picocli sets what is required.
public final class ExportCommand {
  @Command(name = "rows", description = "A table's rows, in the form that `import` reads.")
  static final class Rows extends Exporting {
    @Parameters(index = "0", paramLabel = "SERVICE.TABLE", description = "The table.")
    private QualifiedName table;

    @Override
    String name() {
      return table.toString();
    }

    @Override
    void export(Connection connection, ExportFile out) {
      var types = new FieldTypes(connection.table(table));
      String keyColumn = FileFormat.keyColumn(types);
      out.header(Stream.concat(Stream.of(keyColumn), types.names().stream()).toList());
      Page.forEach(
          paging -> connection.inspector().exportRows(table.service(), table.name(), paging),
          row -> {
            ObjectNode flat = Json.MAPPER.createObjectNode().put(keyColumn, row.key());
            flat.setAll(row.fields());
            out.write(flat, () -> flat);
          });
    }
  }

  @Command(
      name = "history",
      description = "A service's actions, with what they read, wrote and sent.")
  static final class History extends Exporting {
    @Parameters(index = "0", paramLabel = "SERVICE", description = "The service.")
    private String service;

    @Mixin private RangeOptions range = new RangeOptions();

    @Override
    String name() {
      return service + "-history";
    }

    @Override
    void export(Connection connection, ExportFile out) {
      out.header(
          List.of(
              "id", "time", "service", "name", "key", "principal", "parent", "first", "repairs"));
      Page.forEach(
          paging -> connection.inspector().exportHistory(service, range.range(), paging),
          record ->
              out.write(
                  record,
                  () ->
                      columns(record.action())
                          .put("parent", Objects.toString(record.parent(), ""))
                          .putPOJO("first", record.first())
                          .putPOJO("repairs", record.repairs())));
    }
  }

  @Command(
      name = "audit",
      description =
          "A repair: who ordered and decided what and why, and every action and outside effect with"
              + " its values.")
  static final class Audit extends Exporting {
    @Parameters(index = "0", paramLabel = "ID", description = "The repair's number.")
    private long repair;

    @Override
    String name() {
      return "repair-" + repair;
    }

    @Override
    void export(Connection connection, ExportFile out) {
      out.header(
          List.of(
              "type",
              "id",
              "time",
              "service",
              "name",
              "key",
              "principal",
              "status",
              "note",
              "detail",
              "resolution"));
      connection
          .inspector()
          .audit(
              repair,
              line -> out.write(Map.of(type(line), line), () -> row(line).put("type", type(line))));
    }

    private static String type(AuditLine line) {
      return switch (line) {
        case RepairSummary _ -> "repair";
        case DecisionRecord _ -> "decision";
        case AffectedAction _ -> "action";
        case OutsideEffect _ -> "outside";
      };
    }

    private static ObjectNode row(DecisionRecord decision) {
      ObjectNode row =
          Json.MAPPER
              .createObjectNode()
              .put("id", decision.action().toString())
              .put("name", decision.choice())
              .put("status", "repair " + decision.repair())
              .set("detail", decision.input());
      RepairView.Order order = decision.order();
      return order == null
          ? row
          : row.put("time", Words.exactTime(order.atMicros()))
              .put("principal", order.principal())
              .put("note", order.reason());
    }

    private static ObjectNode row(AuditLine line) {
      return switch (line) {
        case RepairSummary(RepairView repair, _, _, _, _, _, _, _, _, _, _) ->
            Json.MAPPER
                .createObjectNode()
                .put("id", repair.id())
                .put("time", Words.time(repair.createdMicros()))
                .put("name", RepairText.subject(repair))
                .put("principal", repair.orders().getFirst().principal())
                .put("status", repair.state().toString())
                .put("note", repair.orders().getFirst().reason())
                .putPOJO("detail", repair.orders());
        case DecisionRecord decision -> row(decision);
        case AffectedAction affected ->
            columns(affected.action())
                .put("status", ChangeText.status(affected.status(), affected.planned()))
                .put("note", affected.note())
                .putPOJO("detail", affected.diff())
                .putPOJO("resolution", affected.resolution());
        case OutsideEffect effect ->
            Json.MAPPER
                .createObjectNode()
                .put("id", effect.id())
                .put("service", effect.service())
                .put("name", effect.kind())
                .put("key", effect.reference())
                .put("status", ChangeText.status(effect.status(), effect.planned()))
                .put("note", effect.note())
                .putPOJO(
                    "detail",
                    new Diff.Message(
                        effect.name(), effect.reference(), effect.sent(), effect.right()));
      };
    }
  }

  private static ObjectNode columns(ActionLabel action) {
    return Json.MAPPER
        .createObjectNode()
        .put("id", action.id().toString())
        .put("time", Words.exactTime(action.atMicros()))
        .put("service", action.service())
        .put("name", action.handler())
        .put("key", action.key())
        .put("principal", action.principal());
  }

  abstract static class Exporting extends ConnectedCommand {
    @Parameters(
        index = "1",
        arity = "0..1",
        paramLabel = "FILE",
        description = "A .csv, .tsv or .jsonl file. Default: one named after its content.")
    private @Nullable Path given;

    @Option(
        names = "--format",
        paramLabel = "FORMAT",
        description = "csv or jsonl. Default: from the file's name.")
    private @Nullable FileFormat format;

    @Option(names = "--overwrite", description = "Replace the file if it exists.")
    private boolean overwrite;

    record Exported(String file, long records) {}

    abstract String name();

    abstract void export(Connection connection, ExportFile out);

    @Override
    protected final Exported run(Terminal terminal, Connection connection) throws IOException {
      Path file =
          given != null ? given : Path.of(name() + (format == FileFormat.CSV ? ".csv" : ".jsonl"));
      if (Files.exists(file) && !(overwrite && Files.isRegularFile(file))) {
        throw new CommandFailure(file + " exists. To replace an ordinary file, give --overwrite");
      }
      try (var out =
          new ExportFile(
              file, overwrite, format != null ? format : FileFormat.of(file), terminal)) {
        export(connection, out);
        long records = out.finish();
        terminal.say("Wrote " + Words.count(records, "record") + " to " + file);
        return new Exported(file.toString(), records);
      }
    }
  }
}

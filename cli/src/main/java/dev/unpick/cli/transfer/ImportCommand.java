package dev.unpick.cli.transfer;

import dev.unpick.cli.access.ConnectedCommand;
import dev.unpick.cli.access.Connection;
import dev.unpick.cli.access.QualifiedName;
import dev.unpick.cli.data.FieldTypes;
import dev.unpick.client.wire.Schema;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.Words;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code unpick import}. */
@Command(
    name = "import",
    description =
        "Load rows from CSV or JSON Lines. Rows that exist are left alone, so it is safe to run"
            + " again.")
@SuppressWarnings("NullAway.Init") // Picocli sets what is required.
public final class ImportCommand extends ConnectedCommand {
  private static final int ROWS_BETWEEN_REPORTS = 4096;

  @Parameters(index = "0", paramLabel = "SERVICE.TABLE", description = "The table.")
  private QualifiedName table;

  @Parameters(index = "1", paramLabel = "FILE", description = "The file.")
  private Path file;

  @Mixin private ImportOptions options = new ImportOptions();

  @Option(names = "--check", description = "Only check the file.")
  private boolean checkOnly;

  @Option(names = "--skip-bad-rows", description = "Load the good rows although others are bad.")
  private boolean skipBad;

  /** The lists hold the first thousand at most. */
  record Imported(
      long rows,
      long inserted,
      long unchanged,
      long differing,
      long bad,
      List<RowFile.Fault> differingLines,
      List<RowFile.Fault> badLines,
      boolean refused)
      implements Judged {
    @Override
    public int exitCode() {
      return refused ? 1 : differing + bad > 0 ? NEEDS_ATTENTION : 0;
    }
  }

  @Override
  protected Imported run(Terminal terminal, Connection connection) throws IOException {
    Schema.Table target = connection.table(table);
    if (target.handlersOnly()) {
      throw new CommandFailure("Only handlers write " + table + ", so it takes no import");
    }
    var rows = new RowFile(file, options, new FieldTypes(target));
    var bad = new Faults();
    Map<String, Long> lineOfKey = check(terminal, rows, bad);
    if (lineOfKey.isEmpty() && bad.count() == 0) {
      throw new CommandFailure(file + " has no rows");
    }
    bad.print(terminal, file);
    boolean refused = bad.count() > 0 && !skipBad;
    var differing = new Faults();
    var loader = new RowLoader(connection, table, differing);
    if (refused) {
      terminal.warn(
          "Nothing was loaded, because of %s. Correct the file, or give --skip-bad-rows."
              .formatted(Words.count(bad.count(), "bad row")));
    } else if (checkOnly) {
      terminal.say(Words.count(lineOfKey.size(), "row") + " can be loaded.");
    } else {
      load(terminal, rows, lineOfKey, loader);
      differing.print(terminal, file);
      terminal.say(
          "%s: %s inserted, %s already there, %s there with other values and left alone, %s bad"
              .formatted(
                  table,
                  Words.number(loader.inserted()),
                  Words.number(loader.unchanged()),
                  Words.number(differing.count()),
                  Words.number(bad.count())));
    }
    return new Imported(
        lineOfKey.size(),
        loader.inserted(),
        loader.unchanged(),
        differing.count(),
        bad.count(),
        differing.first(),
        bad.first(),
        refused);
  }

  /** Reads the whole file before anything is written, and returns the line of each good row. */
  private static Map<String, Long> check(Terminal terminal, RowFile rows, Faults bad)
      throws IOException {
    var lineOfKey = new HashMap<String, Long>();
    rows.read(
        line -> {
          switch (line) {
            case RowFile.Fault fault -> bad.add(fault);
            case RowFile.Row row -> {
              Long earlier = lineOfKey.putIfAbsent(row.key(), row.line());
              if (earlier != null) {
                bad.add(
                    new RowFile.Fault(
                        row.line(), "the key " + row.key() + " is also on line " + earlier));
              } else if (lineOfKey.size() % ROWS_BETWEEN_REPORTS == 0) {
                terminal.progress("checked " + Words.count(lineOfKey.size(), "row"));
              }
            }
          }
        });
    return lineOfKey;
  }

  private static void load(
      Terminal terminal, RowFile rows, Map<String, Long> lineOfKey, RowLoader loader)
      throws IOException {
    var sent = new AtomicLong();
    rows.read(
        line -> {
          if (line instanceof RowFile.Row row
              && Objects.equals(lineOfKey.get(row.key()), row.line())) {
            loader.add(row);
            if (sent.incrementAndGet() % ROWS_BETWEEN_REPORTS == 0) {
              terminal.progress(
                  "loaded "
                      + Words.number(sent.get())
                      + " of "
                      + Words.count(lineOfKey.size(), "row"));
            }
          }
        });
    loader.finish();
  }
}

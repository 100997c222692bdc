package dev.unpick.cli.attach;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.unpick.attach.rules.RuleShares;
import dev.unpick.attach.setup.Installation;
import dev.unpick.attach.setup.Survey;
import dev.unpick.attach.setup.Verifier;
import dev.unpick.cli.access.ConnectedCommand;
import dev.unpick.cli.access.ConnectingCommand;
import dev.unpick.cli.access.Connection;
import dev.unpick.client.UnpickClient;
import dev.unpick.model.attach.Sending;
import dev.unpick.model.attach.Sync;
import dev.unpick.model.attach.Synced;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.TerminalCommand;
import dev.unpick.terminal.Words;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code unpick attach}. */
@Command(
    name = "attach",
    description = "Undo an agent's writes in an existing PostgreSQL database.",
    subcommands = {
      AttachCommand.Check.class,
      TryCommand.class,
      AttachCommand.Install.class,
      AttachCommand.Serve.class,
      AttachCommand.Verify.class,
      AttachCommand.Remove.class
    })
@SuppressWarnings("NullAway.Init") // Picocli sets what is required.
public final class AttachCommand {
  static final String SERVICE = "The database's name in Unpick.";

  private AttachCommand() {}

  record Checked(@JsonUnwrapped Survey survey, List<RuleShares.Share> rules) {}

  @Command(
      name = "check",
      description =
          "List what would fail, what could not be repaired, and how much each rule explains.")
  static final class Check extends TerminalCommand {
    @Mixin private DatabaseOption database;
    @Mixin private Coverage coverage;

    @Override
    protected Checked run(Terminal terminal) {
      return database.run(
          sql -> new Checked(coverage.survey(sql, terminal), coverage.shares(sql, terminal)));
    }
  }

  @Command(
      name = "install",
      description =
          "Add the journal and its triggers, or give them other pools, exclusions and rules.")
  static final class Install extends ConnectingCommand {
    @Parameters(paramLabel = "SERVICE", description = SERVICE)
    private String service;

    @Mixin private DatabaseOption database;
    @Mixin private Coverage coverage;

    @Option(names = "--print", description = "Only print the SQL.")
    private boolean print;

    @Option(
        names = "--take-over",
        description =
            "Its cluster is gone. Give it to the cluster of the next adapter that starts.")
    private boolean takeOver;

    @Override
    protected Object run(Terminal terminal) {
      if (!print) {
        return database.run(
            sql -> {
              coverage.install(sql, service, this::callees, terminal);
              if (takeOver) {
                Installation.setOwner(sql, null);
              }
              return Installation.require(sql, service);
            });
      }
      String script =
          database.run(
                  sql ->
                      Installation.script(
                          sql,
                          service,
                          coverage.pools(sql),
                          coverage.excluded(sql),
                          coverage.settings(sql) + coverage.rules(sql, this::callees)))
              + (takeOver ? "update unpick.installation set owner = null;\n" : "");
      terminal.say("begin;\n" + script + "commit;");
      return Map.of("sql", script);
    }

    private Sending.Callees callees() {
      try (Connection connection = connect()) {
        return UnpickClient.await(
            connection
                .client()
                .call(
                    connection.token(),
                    "GET",
                    "/v1/attached/" + service,
                    null,
                    Sending.Callees.class));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  @Command(
      name = "run",
      description = "Report the journal to Unpick and carry out its undos, until it is stopped.")
  static final class Serve extends ConnectedCommand {
    @Parameters(paramLabel = "SERVICE", description = SERVICE)
    private String service;

    @Mixin private DatabaseOption database;

    @Override
    protected Object run(Terminal terminal, Connection connection) throws Exception {
      return new Supervisor(service, database, this::connect, terminal).run();
    }
  }

  @Command(name = "verify", description = "Compare the database's rows with its journal.")
  static final class Verify extends TerminalCommand {
    @Parameters(paramLabel = "SERVICE", description = SERVICE)
    private String service;

    @Mixin private DatabaseOption database;

    @Override
    protected Verifier.Result run(Terminal terminal) {
      Verifier.Result result =
          database.run(
              sql -> {
                Installation.require(sql, service).requireCurrentFormat();
                return Verifier.verify(sql);
              });
      result.faults().forEach(terminal::say);
      terminal.say(
          "%s and %s compared: %s."
              .formatted(
                  Words.count(result.transactions(), "transaction"),
                  Words.count(result.rows(), "row"),
                  result.faultCount() == 0
                      ? "all agree"
                      : Words.count(result.faultCount(), "fault")));
      return result;
    }
  }

  @Command(
      name = "remove",
      description = "Drop the journal and its triggers. What it holds can then not be undone.")
  static final class Remove extends ConnectedCommand {
    @Parameters(paramLabel = "SERVICE", description = SERVICE)
    private String service;

    @ArgGroup(multiplicity = "1")
    private Target target;

    static final class Target {
      @Option(names = "--db", paramLabel = "URL", description = DatabaseOption.URL)
      private @Nullable String url;

      @Option(names = "--gone", description = "The database is gone. Only stop waiting for it.")
      boolean gone;
    }

    @Override
    protected Object run(Terminal terminal, Connection connection) {
      Function<Sync, Synced> partition = sync -> Supervisor.sync(connection, service, sync);
      boolean removed =
          target.url != null
              && DatabaseOption.run(
                  target.url,
                  sql -> {
                    boolean isInstalled = Installation.find(sql) != null;
                    if (isInstalled) {
                      new Removal(partition, terminal::warn)
                          .run(sql, Installation.require(sql, service));
                    }
                    return isInstalled;
                  });
      if (!removed) {
        var _ = partition.apply(Sync.detaching());
      }
      terminal.say(service + " is detached. No repair waits for it any more.");
      return Map.of("detached", service);
    }
  }
}

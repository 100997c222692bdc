package dev.unpick.cli.mirror;

import static dev.unpick.client.UnpickClient.await;

import dev.unpick.cli.access.ConnectedCommand;
import dev.unpick.cli.access.Connection;
import dev.unpick.client.wire.Schema;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.view.FeedPage;
import dev.unpick.postgres.Postgres;
import dev.unpick.terminal.Terminal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code unpick mirror}. */
@Command(
    name = "mirror",
    description = "Keep PostgreSQL tables equal to Unpick's, through repairs, until it is stopped.")
@SuppressWarnings("NullAway.Init") // Picocli sets what is required.
public final class MirrorCommand extends ConnectedCommand {
  @Parameters(
      paramLabel = "SERVICE[.TABLE]",
      description = "What to mirror. Default: all that the token may read.")
  private List<String> names = new ArrayList<>();

  @Option(
      names = "--to",
      required = true,
      paramLabel = "URL",
      description =
          "Like jdbc:postgresql://host/database?user=name. Put the password in $PGPASSWORD or"
              + " ~/.pgpass.")
  private String url;

  @Option(names = "--once", description = "Stop on catching up, and fail instead of waiting.")
  private boolean once;

  @Option(names = "--recopy", description = "Copy every row again, and delete all others.")
  private boolean recopy;

  record Mirrored(long changes) {}

  @Override
  protected Mirrored run(Terminal terminal, Connection connection) throws Exception {
    var postgres = new Postgres("mirror", url, System.getenv("PGPASSWORD"));
    return new Mirrored(
        new Mirrors(new Renewing(connection), postgres, terminal).run(names, once, recopy));
  }

  /** A mirror outlives any token, so it makes another, or reads the token's file again. */
  private final class Renewing implements Mirror.Source {
    private volatile Connection connection;

    Renewing(Connection connection) {
      this.connection = connection;
    }

    @Override
    public Schema schema() {
      return ask(cluster -> await(cluster.client().schema()));
    }

    @Override
    public FeedPage feed(String service, @Nullable String cursor) {
      return ask(cluster -> cluster.inspector().feed(service, cursor));
    }

    private <T> T ask(Function<Connection, T> question) {
      Connection used = connection;
      try {
        return question.apply(used);
      } catch (RuntimeException e) {
        boolean expired = e instanceof Refusal it && it.problem() == Problem.UNAUTHENTICATED;
        // Otherwise another service's thread may have renewed it, and closed this client.
        if (!expired && connection.equals(used)) {
          throw e;
        }
        return question.apply(renew(used));
      }
    }

    private synchronized Connection renew(Connection expired) {
      if (connection.equals(expired)) {
        try {
          connection = connect();
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
        expired.close();
      }
      return connection;
    }
  }
}

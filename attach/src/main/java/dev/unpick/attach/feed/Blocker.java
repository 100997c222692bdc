package dev.unpick.attach.feed;

import static java.util.Objects.requireNonNull;

import dev.unpick.attach.setup.Installation;
import dev.unpick.model.attach.Sync;
import dev.unpick.model.attach.Synced;
import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Keeps the database's blocks as its own cluster has them. It never reads the journal. */
public final class Blocker {
  private static final Duration SURVEY_PAUSE = Duration.ofSeconds(20);

  private final Sql sql;
  private final Installation installation;
  private final Function<Sync, Synced> partition;
  private final Blocks blocks;
  private List<String> blocked;
  private String unrecorded = "";
  private long surveyedNanos = System.nanoTime() - SURVEY_PAUSE.toNanos();
  private volatile long inForce = Sync.NO_VERSION;

  /**
   * Makes the cluster the database's owner, unless it has one. The connection is its own, and
   * commits each statement.
   */
  public Blocker(
      Sql sql, String service, Function<Sync, Synced> partition, Consumer<String> warnings)
      throws SQLException {
    this.sql = sql;
    this.partition = partition;
    Installation found = Installation.require(sql, service);
    if (!found.isClaimed()) {
      found.requireOwner(sql, partition.apply(Sync.asking(Sync.NO_JOURNAL)));
      Installation.setOwner(sql, partition.apply(Sync.asking(found.journal())).claim());
    }
    installation = Installation.require(sql, service);
    blocks = new Blocks(sql, warnings);
    blocked = Installation.blocked(sql);
    work();
  }

  public void work() throws SQLException {
    if (System.nanoTime() - surveyedNanos >= SURVEY_PAUSE.toNanos()) {
      surveyedNanos = System.nanoTime();
      unrecorded =
          String.join(", ", sql.texts("select unpick.legible(unpick.out_of_reach()) limit 10"));
    }
    Synced state = partition.apply(Sync.blocking(installation.journal(), blocked, unrecorded));
    installation.requireOwner(sql, state);
    blocked = requireNonNull(state.blocked());
    inForce = blocks.enforce(blocked) ? state.revocations() : Sync.NO_VERSION;
  }

  /** Whether nobody who is revoked in this version can commit a change any more. */
  boolean enforces(long version) {
    return inForce == version;
  }
}

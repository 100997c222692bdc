package dev.unpick.attach.feed;

import dev.unpick.attach.journal.Journal;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.attach.Sync;
import dev.unpick.model.attach.Synced;
import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Tells Unpick which of the steps that the database had confirmed it no longer has. */
public final class LostSteps {
  private LostSteps() {}

  /** Returns whether there were any. The journal may have any format. */
  public static boolean report(Sql sql, long journal, Function<Sync, Synced> partition)
      throws SQLException {
    long last = Journal.last(sql);
    boolean any = false;
    List<Sync.Ended> outcomes = List.of();
    do {
      List<Synced.Step> steps = partition.apply(Sync.losing(journal, last, outcomes)).steps();
      Set<String> done = Journal.done(sql, steps);
      outcomes =
          steps.stream()
              .map(
                  it ->
                      Sync.Ended.of(
                          it, done.contains(it.key()) ? Outcome.done("") : Outcome.notFound()))
              .toList();
      any |= outcomes.stream().anyMatch(it -> !it.outcome().isCarriedOut());
    } while (!outcomes.isEmpty());
    return any;
  }
}

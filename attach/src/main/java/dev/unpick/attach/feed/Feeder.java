package dev.unpick.attach.feed;

import static dev.unpick.model.attach.Sync.NO_VERSION;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.unpick.attach.erase.Erasures;
import dev.unpick.attach.journal.Commit;
import dev.unpick.attach.journal.Edit;
import dev.unpick.attach.journal.Journal;
import dev.unpick.attach.journal.Layout;
import dev.unpick.attach.journal.Packer;
import dev.unpick.attach.setup.Sessions;
import dev.unpick.attach.undo.Parents;
import dev.unpick.model.attach.CellChange;
import dev.unpick.model.attach.Shape;
import dev.unpick.model.attach.Sync;
import dev.unpick.model.attach.Synced;
import dev.unpick.postgres.Sql;
import dev.unpick.terminal.CommandFailure;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reports each commit once and in order. Where it goes on is Unpick's to say. */
public final class Feeder {
  /** A partition records one report in one step, so this bounds how long others wait. */
  private static final int CELLS_PER_REPORT = 6000;

  /** A rule takes about as much of a request. */
  private static final int CELLS_PER_RULE = 8;

  /** A character can take six bytes of a request. */
  private static final int CHARS_PER_REPORT = 400_000;

  /** Autovacuum comes once a minute, and the inbox would be large by then. */
  private static final int EDITS_PER_VACUUM = 100_000;

  private static final Duration EXPIRY_PAUSE = Duration.ofMinutes(1);

  private final Sql sql;
  private final Packer packer;
  private final Journal journal;
  private final Reading reading;
  private final Blocker blocker;
  private final Erasures erasures;
  private final RecordedEras eras;
  private final ArrayDeque<Commit> unsent = new ArrayDeque<>();
  private final Set<Long> namedLayouts = new HashSet<>();
  private Synced state;
  private long enforced = NO_VERSION;

  /** The version that the database enforces, and the last commit from before it did. */
  private long blockedVersion = NO_VERSION;

  private long blockedAfter;
  private long vacuumedAt;
  private long expiredNanos = System.nanoTime() - EXPIRY_PAUSE.toNanos();

  /** The connection is its own, and commits each statement. */
  public Feeder(Sql sql, Packer packer, Reading reading, Blocker blocker) throws SQLException {
    this.sql = sql;
    this.packer = packer;
    this.reading = reading;
    journal = new Journal(sql, packer.layouts());
    this.blocker = blocker;
    erasures =
        new Erasures(
            sql,
            packer,
            search ->
                requireNonNull(reading.sync(Sync.searching(reading.journal(), search)).found()));
    Sessions.pinText(sql);
    state = reading.start();
    eras = new RecordedEras(sql, state.number());
  }

  /** Does what there is to do. Returns whether there is more at once. */
  public boolean work() throws SQLException {
    boolean blocks = blockedVersion != state.revocations() && blocker.enforces(state.revocations());
    long most = erase();
    long last = packer.pack();
    if (blocks) {
      blockedVersion = state.revocations();
      blockedAfter = last;
    }
    long before = state.number();
    enforced = before >= blockedAfter ? blockedVersion : enforced;
    Synced.Erasing due = state.erasing();
    boolean names = due != null && before >= most && !due.part().tables().isEmpty();
    report(last, most, names ? erasures.report(requireNonNull(due)) : null);
    tidy();
    return names
        || (state.number() > before && (state.number() < last || enforced != blockedVersion));
  }

  /** Returns the last number that may be reported, so that Unpick erases at the same place. */
  private long erase() throws SQLException {
    Synced.Erasing due = state.erasing();
    if (due == null) {
      return Long.MAX_VALUE;
    }
    unsent.clear();
    return requireNonNullElse(erasures.carryOut(due, state.number()), Long.MAX_VALUE);
  }

  private void report(long last, long most, Sync.@Nullable Erased erased) throws SQLException {
    if (unsent.isEmpty() && state.number() < last) {
      unsent.addAll(journal.from(state.number() + 1));
      if (unsent.element().number() != state.number() + 1) {
        throw new CommandFailure(
            "Unpick lacks transactions that have expired from the journal. Run `unpick attach"
                + " remove`, and install again");
      }
    }
    var entries = new ArrayList<Sync.Entry>();
    var shapes = new TreeMap<Long, Shape>();
    int cells = 0;
    long chars = 0;
    for (var next = unsent.iterator(); next.hasNext() && cells < CELLS_PER_REPORT; ) {
      Commit commit = next.next();
      chars += commit.edits().stream().mapToLong(Edit::chars).sum();
      if (commit.number() > most || (chars > CHARS_PER_REPORT && !entries.isEmpty())) {
        break;
      }
      for (Edit edit : Stream.concat(commit.edits().stream(), commit.seen().stream()).toList()) {
        Layout layout = edit.layout();
        if (!namedLayouts.contains(layout.id())) {
          shapes.computeIfAbsent(layout.id(), _ -> Entries.shapeOf(layout, packer.layouts()));
        }
      }
      Sync.Entry entry =
          Entries.of(
              commit,
              new Parents(sql, packer.layouts()).of(commit),
              packer.layouts(),
              reading.isAgain(commit),
              eras.of(commit.number()));
      entries.add(entry);
      cells +=
          entry.parents().size() + entry.via().size() + 2 * requireNonNull(entry.aliases()).size();
      cells += 1 + entry.rows().stream().mapToInt(row -> row.cells().size() + 1).sum();
      if (entry.sources() != null) {
        cells += entry.sources().links().size();
        cells += entry.sources().seen().stream().mapToInt(row -> row.cells().size() + 1).sum();
      }
      if (entry.ruled() != null) {
        cells +=
            2 * entry.ruled().derivations().size() + CELLS_PER_RULE * entry.ruled().rules().size();
      }
      cells += entry.receipts().stream().mapToInt(String::length).sum() / CellChange.MOST_CHARS;
    }
    boolean current = state.number() + entries.size() >= last;
    long before = state.number();
    state =
        reading.sync(
            Sync.feeding(
                reading.journal(),
                enforced,
                List.copyOf(shapes.values()),
                entries,
                current,
                erased));
    reading.note(state);
    eras.note(state);
    if (state.number() > before) {
      namedLayouts.addAll(shapes.keySet());
    }
    unsent.removeIf(commit -> commit.number() <= state.number());
  }

  private void tidy() throws SQLException {
    if (packer.edits() - vacuumedAt >= EDITS_PER_VACUUM) {
      vacuumedAt = packer.edits();
      sql.run("vacuum (truncate false, skip_locked) unpick.inbox, unpick.small_entries");
    }
    if (System.nanoTime() - expiredNanos >= EXPIRY_PAUSE.toNanos()) {
      expiredNanos = System.nanoTime();
      journal.expireBefore(state.oldest());
      eras.expireBefore(state.oldest());
      if (state.erasing() == null) {
        erasures.expire(state);
      }
    }
  }
}

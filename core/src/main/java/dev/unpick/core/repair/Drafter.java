package dev.unpick.core.repair;

import dev.unpick.core.exec.Suspended;
import dev.unpick.core.history.Terms;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.model.Cells;
import dev.unpick.model.Hashes;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Call;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Works through the queue: judges each action, stores its draft, and passes on what changed. */
final class Drafter {
  /** How many records a slice may read in search of counters' values, for each visit allowed. */
  private static final int WALK_STEPS_PER_VISIT = 4;

  private final Desk desk;
  private final Scouting scouting;
  private final Outbox outbox;
  private final GuardWatch guards;
  private final Notices notices;
  private final HandFixes handFixes;
  private final ProvisionalSerials serials;

  /** The action that is being visited has asked another partition for a cell. */
  private boolean asked;

  Drafter(
      Desk desk,
      Outbox outbox,
      Notices notices,
      Scouting scouting,
      GuardWatch guards,
      HandFixes handFixes,
      ProvisionalSerials serials) {
    this.handFixes = handFixes;
    this.serials = serials;
    this.guards = guards;
    this.scouting = scouting;
    this.desk = desk;
    this.outbox = outbox;
    this.notices = notices;
  }

  /** Makes up to a number of visits. */
  void work(int visits, Position frontier, long now) {
    for (int done = 0; done < visits && !desk.growth().isFull(); done++) {
      var next = desk.queue().first();
      if (next == null || !scouting.admits(next.getKey())) {
        break;
      }
      if (next.getKey().isBefore(frontier)) {
        throw new IllegalStateException(
            next.getKey() + " is queued below the frontier " + frontier);
      }
      long held = desk.parts().staging().heldBytes();
      boolean visited = visit(next.getKey(), next.getValue(), visits * WALK_STEPS_PER_VISIT, now);
      desk.growth().add(desk.parts().staging().heldBytes() - held);
      if (!visited) {
        break;
      }
    }
    notices.flush();
  }

  /** False if a walk used up its steps. The visit then stays queued. */
  private boolean visit(Position position, Visit visit, int steps, long now) {
    Draft old = desk.drafts().get(position);
    Visit.Offer offer = visit.offer();
    Action created = old != null ? old.created() : offer != null ? offer.created() : null;
    Revised stored = desk.action(position, created);
    asked = false;
    if (stored != null) {
      String offered =
          offer != null ? offer.input() : old != null ? old.offered() : stored.offered();
      Draft judged =
          judge(
              stored,
              new Draft(
                  created,
                  offered,
                  old == null ? null : old.revision(),
                  old == null ? List.of() : old.forecasts()),
              steps,
              now);
      if (desk.values().liftLimit()) {
        return false;
      }
      if (!asked && serials.outdates(position)) {
        serials.redrafted(position);
      }
      if (!Objects.equals(judged, old)) {
        replace(stored, old, judged);
      }
    }
    desk.queue().remove(position);
    scouting.visited(position, !asked);
    visit.cursors().forEach(cursor -> pass(cursor, position));
    return true;
  }

  /**
   * Null if the action needs no draft. One that has asked for a cell keeps the draft that it had.
   */
  private @Nullable Draft judge(Revised stored, Draft before, int steps, long now) {
    desk.values().allow(steps);
    Action action = stored.action();
    boolean outdated = serials.outdates(action.position());
    var source =
        new DraftSource(desk, stored, (sequence, name) -> serials.draw(action, sequence, name));
    Revision revision;
    try {
      revision =
          new Judge(desk, stored, before.offered(), source)
              .judge(outdated ? null : before.revision(), handFixes.pair(action));
    } catch (Suspended e) {
      asked = true;
      return before;
    }
    if (revision == null || revision.equals(before.revision())) {
      return revision == null ? null : before;
    }
    return new Draft(
        before.created(), before.offered(), revision, forecast(stored, revision.run(), now));
  }

  private List<Draft.Forecast> forecast(Revised stored, Run run, long now) {
    var forecasts = new ArrayList<Draft.Forecast>(0);
    Differences.forEach(
        stored.current().effects(),
        run.effects(),
        Run.Effect::name,
        (before, after) -> {
          Run.Effect either = Objects.requireNonNull(before == null ? after : before);
          forecasts.add(
              new Draft.Forecast(
                  either.kind(), outbox.forecast(stored.action(), before, after, now)));
        });
    return forecasts;
  }

  private void pass(Visit.Cursor cursor, Position position) {
    RowRef row = cursor.row();
    Write write = row == null ? null : desk.drafts().write(position, row);
    long cells = cursor.cells() & ~(write == null ? 0 : write.setMask());
    if (cells != 0) {
      desk.queue()
          .follow(new Visit.Cursor(cursor.term(), row, cells, cursor.lastClock()), position);
    }
  }

  private void replace(Revised stored, @Nullable Draft old, @Nullable Draft draft) {
    Action action = stored.action();
    Run published = stored.current();
    Run before = old == null || old.revision() == null ? published : old.revision().run();
    Run after = draft == null || draft.revision() == null ? published : draft.revision().run();
    desk.drafts().put(action, draft);
    desk.tallies().count(action.handler(), old, -1);
    desk.tallies().count(action.handler(), draft, 1);
    desk.parts()
        .history()
        .index(
            action,
            after,
            guard -> desk.values().before(guard.row(), guard.cell(), action.position()));
    handFixes.redrafted(stored, old, draft);
    spreadWrites(action.position(), published, before, after);
    amendCalls(action, before, after);
    notices.answerChanged(action, before, after);
  }

  private void spreadWrites(Position position, Run published, Run before, Run after) {
    var ranges = new LinkedHashSet<RowRef>();
    Differences.forEachRow(
        before,
        after,
        (row, old, write) -> {
          long all = desk.parts().schema().cells(row.table());
          long cells = Write.differences(old, write) & all;
          if (cells != 0) {
            desk.drafts()
                .noteChange(row, position, Write.differences(published.write(row), write) & all);
            desk.values().redrafted(row, cells, position);
            desk.queue().follow(Visit.Cursor.over(row, cells, desk.parts().clock()), position);
            long counters = cells & desk.parts().schema().counters(row.table());
            if (counters != 0) {
              guards.changed(row, counters, old, write, position);
            }
            notices.cellsChanged(row, cells, position);
            if (Cells.has(cells, 0) && desk.parts().schema().isScannable(row.table())) {
              desk.parts().rows().remember(row);
              ranges.add(Terms.range(row.table(), row.key()));
            }
          }
        });
    for (RowRef range : ranges) {
      desk.drafts()
          .noteChange(
              range,
              position,
              changesExistence(range.table(), published, after) ? Cells.EXISTENCE : 0);
      desk.queue()
          .follow(Visit.Cursor.over(range, Cells.EXISTENCE, desk.parts().clock()), position);
    }
  }

  private static boolean changesExistence(int table, Run published, Run drafted) {
    var rows = new ArrayList<RowRef>();
    Differences.forEachRow(
        published,
        drafted,
        (row, old, write) -> {
          if (row.table() == table && Cells.has(Write.differences(old, write), 0)) {
            rows.add(row);
          }
        });
    return !rows.isEmpty();
  }

  private void amendCalls(Action action, Run before, Run after) {
    int hops = desk.signs().hopsTo(action.position()) + 1;
    // A new call that moves is withdrawn from its old place, and made again in the new one.
    Differences.forEach(
        before.calls(),
        after.calls(),
        call -> Hashes.of(Hashes.of(call.identity(), call.index()), call.after()),
        (old, call) -> {
          Call either = Objects.requireNonNull(call == null ? old : call);
          int target = desk.parts().catalog().targetOf(either);
          Call sent =
              call != null
                  ? call
                  : new Call(
                      either.name(),
                      either.service(),
                      either.handler(),
                      either.key(),
                      "",
                      either.index(),
                      either.after());
          var amendment =
              new Message.Amendment(
                  action.position(),
                  action.wallMicros(),
                  sent,
                  call == null,
                  sent.wasSentLive() ? hops : action.depthOfCalls(),
                  desk.parts().calls().lastPacketTo(target));
          desk.messenger().send(target, amendment);
          desk.tallies().countMessage(target);
        });
  }
}

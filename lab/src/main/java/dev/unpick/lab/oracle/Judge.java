package dev.unpick.lab.oracle;

import dev.unpick.lab.oracle.Oracle.Presence;
import dev.unpick.model.Cells;
import dev.unpick.model.Json;
import dev.unpick.model.Limits;
import dev.unpick.model.Value;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Doubt.Cause;
import dev.unpick.model.history.EditInput;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import dev.unpick.sdk.Handler;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The rules that say what becomes of one action, given the world just before it. */
final class Judge {
  private final World world;
  private final Rulings rulings;
  private final Deployed deployed;
  private final boolean thorough;
  private final RestoredRows restoredRows;

  /** By partition and key, where a thorough replay has met a revised action. */
  private final Set<List<Object>> revisedKeys = new HashSet<>();

  Judge(World world, Rulings rulings, Deployed deployed, boolean thorough) {
    this.world = world;
    this.rulings = rulings;
    this.deployed = deployed;
    this.thorough = thorough;
    restoredRows = new RestoredRows(world, rulings, deployed);
  }

  /** Call it once for each action, in the order of its partition. */
  Judgement judge(Subject here) {
    Subject subject = rulings.moves.whole(here, rulings);
    if (thorough && !subject.recorded().revisions().isEmpty()) {
      revisedKeys.add(List.of(subject.partition(), subject.action().key()));
    }
    Judgement right = weigh(subject);
    Orders.Standing orders = orders(subject);
    if (right.cause() != null
        || !right.run().isDone()
        || right.run().changesNothing()
        || orders.isReplaced()
        || !rulings.mayHaveSlipped(subject.action())) {
      return right;
    }
    boolean kept = orders.keeps(subject.id().position().hash());
    return new Judgement(
        right.run(), Cause.MAYBE_SLIPPED, kept, right.wouldSucceed(), right.executed());
  }

  private Judgement weigh(Subject subject) {

    Judgement replayed = replay(isRecodedSince(subject) ? withoutChange(subject) : subject);
    Judgement right = replayed.cause() == null ? restoredRows.weigh(subject, replayed) : replayed;
    return EarlierFixes.weigh(subject, orders(subject), right);
  }

  private Patches.Naming patches(Subject subject) {
    return rulings.patches.naming(subject, deployed, orders(subject).codeClock());
  }

  /**
   * Whether a repair has given it other code, and found nothing to change in its latest revision.
   */
  private boolean isRecodedSince(Subject subject) {
    Revision latest = subject.recorded().latest();
    return latest != null && patches(subject).lastOrder() > rulings.order(latest.repair());
  }

  /** As if that repair had repeated the revision. */
  private static Subject withoutChange(Subject subject) {
    Revised recorded = subject.recorded();
    return new Subject(
        subject.partition(),
        recorded.plus(Objects.requireNonNull(recorded.latest())),
        subject.offered());
  }

  /** Whether the last repair to revise it, or a later one, gave it other code. */
  private boolean isRecoded(Subject subject) {
    Revision latest = subject.recorded().latest();
    return patches(subject).lastOrder() >= (latest == null ? 1 : rulings.order(latest.repair()));
  }

  private Judgement replay(Subject subject) {
    Action action = subject.action();
    Orders.Standing orders = orders(subject);
    if (subject.offered() == null || rulings.isRevoked(action) || orders.isCancelled()) {
      return Judgement.CANCELLED;
    }
    boolean replaced = orders.isReplaced();
    String input = orders.input(subject.offered());
    Run first = action.run();
    if (!replaced && !first.isDone() && action.origin() instanceof Origin.Request) {
      return stayRefused(subject);
    }
    var fallback = new Fallback(subject, rulings);
    Run last = fallback.run(true);
    Run plain = fallback.run(false);
    Revision previous = subject.earlier().standing();
    if (previous.doubt() != null
        && !previous.restoresIncompleteRow()
        && previous.doubt().cause() != Cause.MAYBE_SLIPPED
        && previous.doubt().cause() != Cause.FIXED_BY_HAND
        && !isRecoded(subject)
        && isKept(subject, previous, input)) {
      return new Judgement(
          withRows(keep(subject, last, input)), previous.doubt().cause(), true, false, false);
    }
    boolean citationsHold = replaced || world.stillShows(first.reads().citations());
    // A refusal may have been upheld only because the input had not been replaced.
    boolean failedCall = isCall(subject) && plain.status() == Run.Status.FAILED;
    if (patches(subject).lastOrder() == 0
        && citationsHold
        && (plain.isDone() || !replaced)
        && (!failedCall || subject.recorded().revisions().isEmpty())
        && stands(subject, plain, input)) {
      // What it replaces is no read, so the limit's verdict stands once a repair has been at its
      // key.
      boolean asFound = !revisedKeys.contains(List.of(subject.partition(), action.key()));
      boolean again =
          thorough
              && (asFound || !plain.wasTooLarge())
              && code(subject, input).presence() == Presence.LOADED
              && subject.recorded().revisions().stream()
                  .allMatch(one -> one.verdicts().sum().codeClock() == 0);
      Run run = again ? execute(world, subject, input, asFound ? null : plain) : plain;
      Cause failure = action.version() == 0 ? Cause.HANDLER_MISSING : Cause.CALL_FAILED;
      return new Judgement(run, failedCall ? failure : null, false, false, true);
    }
    Cause cause = causeWithoutRunning(subject, last, input, citationsHold, replaced);
    if (cause == null) {
      Run run = execute(subject, input);
      cause = causeAfterRunning(subject, last, run, input);
      if (cause == null) {
        return Judgement.of(run);
      }
    }
    return doubt(subject, cause, input);
  }

  private Judgement doubt(Subject subject, Cause cause, String input) {
    Run results = keep(subject, redone(subject, new Fallback(subject, rulings).run(true)), input);
    boolean kept = isKeptAgain(subject, cause, results);
    return new Judgement(kept ? withRows(results) : results, cause, kept, false, false);
  }

  /** A kept run that was reworked, or is patched, is what today's code makes of what it saw. */
  private Run redone(Subject subject, Run kept) {
    Revision latest = subject.recorded().latest();
    boolean due =
        patches(subject).lastOrder() != 0 || (latest != null && latest.reworked() != null);
    Deployed.Choice code = due && kept.isDone() ? code(subject, kept.input()) : null;
    if (code == null || code.presence() != Presence.LOADED) {
      return kept;
    }
    Run own =
        world.asSeen(
            subject.partition(), kept.reads(), then -> execute(then, subject, kept.input(), null));
    return own != null
            && own.isDone()
            && !Runs.sameResults(own, kept)
            && Runs.atoms(kept.reads()).containsAll(Runs.atoms(own.reads()))
        ? own
        : kept;
  }

  private Orders.Standing orders(Subject subject) {
    return rulings.verdicts.about(subject.id());
  }

  private boolean stands(Subject subject, Run run, String input) {
    return !run.isCancelled()
        && run.input().equals(input)
        && world.stillShows(subject.partition(), run.reads());
  }

  private Judgement stayRefused(Subject subject) {
    Run first = subject.action().run();
    if (patches(subject).lastOrder() == 0 && world.stillShows(subject.partition(), first.reads())) {
      return new Judgement(first, null, false, false, false);
    }
    Boolean wouldSucceed =
        code(subject, first.input()).presence() == Presence.LOADED
            ? execute(subject, first.input()).isDone()
            : null;
    return new Judgement(first, null, false, wouldSucceed, false);
  }

  private @Nullable Cause causeWithoutRunning(
      Subject subject, Run last, String input, boolean citationsHold, boolean replaced) {
    if (!replaced
        && subject.action().origin() instanceof Origin.Called called
        && needsLeave(called.depth())
        && !orders(subject).isLetRun()) {
      return Cause.TOO_DEEP;
    }
    if (!citationsHold) {
      return Cause.CITED_READ_CHANGED;
    }

    if (deployed.wasGivenUp(subject)
        && last.status() == Run.Status.FAILED
        && !replaced
        && !orders(subject).isLetRun()
        && !deployed.wasRevisedBeforeUpgrade(subject)) {
      return Cause.CALL_FAILED;
    }
    Revision latest = subject.recorded().latest();
    Doubt claimed = latest == null ? null : latest.doubt();
    Deployed.Choice code = code(subject, input);
    boolean missing =
        switch (code.presence()) {
          case LOADED -> false;
          case MISSING -> true;
          case EITHER -> claimed != null && claimed.cause() == Cause.HANDLER_MISSING;
        };
    if (missing) {
      return Cause.HANDLER_MISSING;
    }
    Handler<?> handler = code.handler();
    boolean isFact = handler != null && handler.isFact();
    // A reinstatement brings acknowledged work back, also a call that had not run yet.
    boolean owed =
        subject.action().home().position().isLive()
            && subject.action().run().isCancelled()
            && last.isCancelled();
    Run sent = subject.action().run();
    boolean rewritten =
        subject.action().home().position().isLive()
            && !sent.isDone()
            && !List.of("", input).contains(sent.input())
            && !replaced;
    boolean invented =
        subject.action().origin() instanceof Origin.Called
            && (rewritten || (!owed && last.status() != Run.Status.FAILED))
            && !orders(subject).isLetRun();
    return isFact
            && (last.isDone() || invented)
            && !isNewlyReplaced(subject)
            && !isGivenCode(subject, input)
            && !isUndisturbed(subject, input)
            && (last.isDone() || execute(subject, input).status() != Run.Status.REJECTED)
        ? Cause.FACT_CHANGED
        : null;
  }

  /** A patched action is run even if nothing has changed since its last revision, to check that. */
  private boolean isUndisturbed(Subject subject, String input) {
    Revision latest = subject.recorded().latest();
    Revision previous = subject.earlier().standing();
    return patches(subject).lastOrder() != 0
        && (isRecodedSince(subject)
            || !new Fallback(subject, rulings).newlyVoid.contains(previous.repair()))
        && (previous.doubt() == null || previous.doubt().cause() == Cause.MAYBE_SLIPPED)
        && (isRecodedSince(subject)
            || latest == null
            || !rulings.verdicts.isChangedBy(latest.repair(), subject.id()))
        && stands(subject, previous.run(), input);
  }

  private static boolean needsLeave(int depth) {
    for (int limit = Limits.REPLAY_DEPTH; limit < Limits.REPLAY_DEPTH_DOUBLED; limit *= 2) {
      if (depth == limit + 1) {
        return true;
      }
    }
    return depth > Limits.REPLAY_DEPTH_DOUBLED;
  }

  /** Whoever replaces a fact's input vouches for it as the world then is, but not for ever. */
  private boolean isNewlyReplaced(Subject subject) {
    Revision latest = subject.recorded().latest();
    return latest != null && orders(subject).hasInputFrom(latest.repair());
  }

  /** Patched code runs a fact on what it saw, and on what the patch itself has changed. */
  private boolean isGivenCode(Subject subject, String input) {
    var fallback = new Fallback(subject, rulings);
    return (patches(subject).lastOrder() != 0 && stands(subject, fallback.run(false), input))
        || ((fallback.newlyVoid.isEmpty() || isRecodedSince(subject))
            && isRecoded(subject)
            && Fallback.ran(subject.earlier().standing()));
  }

  private @Nullable Cause causeAfterRunning(Subject subject, Run last, Run run, String input) {
    Handler<?> handler = code(subject, input).handler();
    if (handler != null && handler.isReadOnly() && !isCall(subject) && last.changesNothing()) {
      return null;
    }
    if (run.status() == Run.Status.REJECTED && last.isDone()) {
      boolean rowMissing =
          isEdit(subject) && Json.read(input, EditInput.class).kind() != EditInput.Kind.INSERT;
      return rowMissing ? Cause.ROW_MISSING : Cause.NOW_REJECTED;
    }
    boolean threwAnew = run.status() == Run.Status.FAILED && (last.isDone() || last.isCancelled());
    if (threwAnew) {
      return Cause.NOW_THROWS;
    }
    if (!orders(subject).isReplaced()
        && !isEdit(subject)
        && deployed.outgrowsCitations(subject, run)) {
      return Cause.CITED_READ_CHANGED;
    }
    return run.status() == Run.Status.FAILED && isCall(subject) ? Cause.CALL_FAILED : null;
  }

  private static boolean isCall(Subject subject) {
    return !(subject.action().origin() instanceof Origin.Request);
  }

  /**
   * The last real run's results. Its writes to rows that are not there are dormant, and where it
   * created a row that is now there, it sets only the fields that it filled in.
   */
  private Run keep(Subject subject, Run last, String input) {
    if (last.isCancelled()) {
      return Run.refused(Run.Status.FAILED, input, "", Reads.NONE);
    }
    Rows rows = world.rows(subject.partition());
    var writes = new ArrayList<Write>();
    for (Write write : last.writes()) {
      boolean exists = rows.get(write.row()).exists();
      if (exists && write.values().exists() && !write.before().exists()) {
        Cells fields = write.values().with(0, Value.Missing.ABSENT);
        long filled = fields.differences(Cells.EMPTY);
        long added = write.addMask() & filled;
        if ((filled | write.addMask()) != 0) {
          writes.add(
              new Write(
                  write.row(),
                  (filled | write.addMask()) & ~added,
                  added,
                  fields,
                  Cells.EMPTY,
                  false));
        }
        continue;
      }
      boolean dormant = write.setMask() != Cells.ALL && !exists;
      writes.add(
          new Write(
              write.row(), write.setMask(), write.addMask(), write.values(), Cells.EMPTY, dormant));
    }
    return last.withWrites(writes).withReads(input, Reads.NONE);
  }

  /** The results once they are kept: each dormant write makes a row of what it wrote. */
  private static Run withRows(Run results) {
    var writes = new ArrayList<Write>();
    for (Write write : results.writes()) {
      Cells row = write.values().with(0, Value.Flag.TRUE);
      writes.add(
          write.dormant() ? new Write(write.row(), Cells.ALL, 0, row, Cells.EMPTY, false) : write);
    }
    return results.withWrites(writes);
  }

  /** The hash only finds what the decider was shown. Whether that is still so is checked here. */
  private boolean isKept(Subject subject, Revision shown, String input) {
    Orders.Standing orders = orders(subject);
    Doubt doubt = shown.doubt();
    return doubt != null
        && orders.keeps(doubt.seen())
        && shown.run().input().equals(input)
        && shown.run().reads().citations().size()
            == (orders.isReplaced() ? 0 : subject.action().run().reads().citations().size())
        && world.stillShows(subject.partition(), shown.run().reads())
        && world.stillShows(shown.run().reads().citations());
  }

  /** Whether a keep that was given on a plan, or before other repairs, answers this doubt. */
  private boolean isKeptAgain(Subject subject, Cause cause, Run results) {
    return subject.recorded().revisions().stream()
        .anyMatch(
            shown ->
                shown.doubt() != null
                    && shown.doubt().cause() == cause
                    && Runs.sameResults(withRows(shown.run()), withRows(results))
                    && isKept(subject, shown, results.input()));
  }

  private static boolean isEdit(Subject subject) {
    return subject.action().handler().equals(Action.EDIT);
  }

  private Deployed.Choice code(Subject subject, String input) {
    Ruling.Patch patch = patches(subject).inForce();
    Deployed.Choice choice =
        patch != null
            ? deployed.mended(subject, patch)
            : deployed.choose(subject, orders(subject).codeClock(), input);
    // Which copies there were is known only for a repair that left a revision.
    return isRecodedSince(subject) && choice.handler() != null
        ? new Deployed.Choice(choice.handler(), Presence.EITHER)
        : choice;
  }

  private Run execute(Subject subject, String input) {
    return execute(world, subject, input, null);
  }

  private Run execute(World on, Subject subject, String input, @Nullable Run standing) {
    boolean byNumber =
        patches(subject).inForce() == null
            && deployed.goesByNumber(subject, orders(subject).codeClock());
    Handler<?> handler = code(subject, input).handler();
    return new Execution(on, subject, byNumber, kind -> deployed.declares(subject, handler, kind))
        .run(handler, input, standing);
  }
}

package dev.unpick.oracle;

import dev.unpick.model.Json;
import dev.unpick.model.Limits;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Doubt.Cause;
import dev.unpick.model.history.EditInput;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Snapshot;
import dev.unpick.oracle.Oracle.Presence;
import dev.unpick.sdk.Handler;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides whether one action that is not cancelled stands, runs again or is in doubt. */
final class Trial {
  private final World world;
  private final Rulings rulings;
  private final Deployed deployed;
  private final Subject subject;
  private final Orders.Standing orders;
  private final Patches.Naming patches;
  private final Run first;
  private final String input;

  Trial(World world, Rulings rulings, Deployed deployed, Subject subject) {
    this.world = world;
    this.rulings = rulings;
    this.deployed = deployed;
    this.subject = subject;
    orders = rulings.verdicts.about(subject);
    patches = rulings.patches.naming(subject, deployed, orders.codeClock());
    first = subject.action().run();
    String ordered = orders.input(Objects.requireNonNull(subject.offered()));
    Revision standing = subject.recorded().standing();
    // A release up to 0.7.0 may have given it an input where this one would ask.
    boolean isInputGuessed =
        orders.isReplaced()
            && !subject.action().era().isRecorded()
            && standing.run().isDone()
            && !standing.run().input().equals(ordered)
            && ordered.contains("\"is\":[")
            && world.erasures.mayPrecedeEras(rulings.orderedMicros(standing.repair()))
            && AmendedInput.mayHaveBeenGuessed(
                Json.treeOrText(ordered), Json.treeOrText(standing.run().input()));
    input = isInputGuessed ? standing.run().input() : ordered;
  }

  /** Whether it has the input and the reads that were recorded, and no patch. */
  boolean isAsRecorded() {
    return !patches.anyStands()
        && (first.isDone()
            || (isCall()
                && !first.isCancelled()
                && !orders.isReplaced()
                && (first.status() != Run.Status.FAILED
                    || subject.recorded().revisions().isEmpty())))
        && citationsHold()
        && holdsToday(first);
  }

  Judgement asRecorded(Run run) {
    Cause failure = subject.action().version() == 0 ? Cause.HANDLER_MISSING : Cause.CALL_FAILED;
    return new Judgement(
        run, first.status() == Run.Status.FAILED ? failure : null, false, false, true);
  }

  /**
   * Makes the recorded run again, with the code of its time, to check it. What it replaces is no
   * read, so the verdict on its size stands once a repair has been at its key.
   */
  Run repeat(boolean keyIsRevised) {
    Code code = code(deployed.choose(subject, 0, input), deployed.goesByNumber(subject, 0));
    if (code.presence() != Presence.LOADED || (keyIsRevised && first.wasTooLarge())) {
      return first;
    }
    return keyIsRevised ? code.repeat(first) : code.run(input, List.of());
  }

  Judgement replay() {
    if (!orders.isReplaced() && !first.isDone() && !isCall()) {
      return stayRefused();
    }
    Revision latest = subject.recorded().latest();
    if (latest != null && rulings.isOfEarlierRelease(latest.repair())) {
      return byValues(latest);
    }
    Judgement right = byRules();
    Judgement unreplayed = keptWithoutCode();
    return unreplayed == null
            || (unreplayed.cause() == right.cause()
                && right.kept()
                && right.isClaimedIn(subject.recorded()))
        ? right
        : unreplayed.unproven();
  }

  private Judgement byRules() {
    Cause cause = causeWithoutRunning();
    if (cause != null) {
      return doubt(cause);
    }
    Run run = code(input).run(input, List.of());
    cause = causeAfter(run);
    return cause == null ? Judgement.of(run) : doubt(cause);
  }

  private Judgement stayRefused() {
    if (patches.lastOrder() == 0 && holdsToday(first)) {
      return new Judgement(first, null, false, false, false);
    }
    Code code = code(input);
    if (code.presence() != Presence.LOADED) {
      Run held = subject.recorded().current();
      return new Judgement(held.rewords(first) ? held : first, null, false, null, false);
    }
    Run today = code.run(input, List.of());
    return new Judgement(first.withReasonOf(today), null, false, today.isDone(), false);
  }

  /**
   * An earlier release had other rules for what is in doubt, and for what that keeps. Its questions
   * stand as it left them, a hold must have results that the action once had, and whatever it did
   * not ask about must be a true replay.
   */
  private Judgement byValues(Revision latest) {
    Doubt doubt = latest.doubt();
    if (doubt == null || latest.run().isCancelled() || latest.isExecuted()) {
      return Judgement.of(code(input).run(input, List.of()));
    }
    var left =
        new Judgement(subject.recorded().current(), doubt.cause(), doubt.kept(), false, false);
    return doubt.held() && onceHad(left.run()) ? left.onHold().unproven() : left;
  }

  private boolean onceHad(Run results) {
    return subject.earlier().revisions().stream()
        .anyMatch(it -> !it.isHeld() && Released.isMadeOf(results, it.run()));
  }

  /** A keep holds whether code comes or goes afterwards. */
  private @Nullable Judgement keptWithoutCode() {
    Doubt claimed = subject.recorded().standing().doubt();
    if (claimed == null
        || !claimed.kept()
        || subject.recorded().standing().isExecuted()
        || (claimed.cause() != Cause.HANDLER_MISSING
            && code(input).presence() == Presence.LOADED
            && !mayHaveLackedItsOwnCode(claimed))) {
      return null;
    }
    Presence least = deployed.mayHaveLackedCode(subject) ? Presence.MISSING : Presence.LOADED;
    return Stream.of(
            doubt(claimed.cause()),
            doubt(claimed.cause(), code -> code.once(Presence.LOADED)),
            doubt(claimed.cause(), code -> code.once(least)))
        .filter(it -> it.kept() && it.isClaimedIn(subject.recorded()))
        .findFirst()
        .orElse(null);
  }

  /**
   * Without the code of its time, it keeps the recorded run under a changed citation or a patch.
   */
  private boolean mayHaveLackedItsOwnCode(Doubt claimed) {
    return (claimed.cause() == Cause.CITED_READ_CHANGED && claimed.cause() == causeWithoutRunning())
        || (hasOrderedCode() && claimed.cause() == causeAfter(code(input).run(input, List.of())));
  }

  private @Nullable Cause causeWithoutRunning() {
    boolean unordered = !orders.isReplaced() && !orders.isLetRun();
    if (unordered
        && subject.action().origin() instanceof Origin.Called called
        && needsLeave(called.depth())) {
      return Cause.TOO_DEEP;
    }

    Doubt claimed = subject.recorded().standing().doubt();
    if (claimed != null
        && claimed.cause() == Cause.READ_LOST
        && rulings.lost != null
        && subject.recorded().revisions().stream()
            .flatMap(each -> each.run().reads().remotes().stream())
            .anyMatch(rulings.lost::mayHaveShown)) {
      return Cause.READ_LOST;
    }
    if (!citationsHold()) {
      return Cause.CITED_READ_CHANGED;
    }
    if (unordered && deployed.wasGivenUp(subject) && !deployed.wasRevisedBeforeUpgrade(subject)) {
      return Cause.CALL_FAILED;
    }
    boolean missing =
        switch (code(input).presence()) {
          case LOADED -> false;
          case MISSING -> true;
          case EITHER -> claimed != null && claimed.cause() == Cause.HANDLER_MISSING;
        };
    if (!missing) {
      return null;
    }
    // Orders that were taken back leave the question that it had without them.
    boolean failsAsRecorded =
        unordered
            && !patches.anyStands()
            && isCall()
            && first.status() == Run.Status.FAILED
            && holdsToday(first);
    return failsAsRecorded ? asRecorded(first).cause() : Cause.HANDLER_MISSING;
  }

  private static boolean needsLeave(int depth) {
    for (int limit = Limits.REPLAY_DEPTH; limit < Limits.REPLAY_DEPTH_DOUBLED; limit *= 2) {
      if (depth == limit + 1) {
        return true;
      }
    }
    return depth > Limits.REPLAY_DEPTH_DOUBLED;
  }

  private @Nullable Cause causeAfter(Run run) {
    Code code = code(input);
    if (code.isFact() && !mayRecordFact(run)) {
      return Cause.FACT_CHANGED;
    }
    Handler<?> handler = code.handler();
    if (handler != null && handler.isReadOnly() && !isCall() && keptRun().changesNothing()) {
      return null;
    }
    boolean wasToBeMended =
        isCall() && first.status() == Run.Status.FAILED && orders.isRetriedByHand();
    if (run.status() == Run.Status.REJECTED && (wasToBeMended || keptRun().isDone())) {
      boolean rowMissing =
          isEdit() && Json.read(input, EditInput.class).kind() != EditInput.Kind.INSERT;
      return rowMissing ? Cause.ROW_MISSING : Cause.NOW_REJECTED;
    }
    if (run.status() == Run.Status.FAILED && (first.isCancelled() || keptRun().isDone())) {
      return Cause.NOW_THROWS;
    }
    if (!isVouchedFor() && !isEdit() && deployed.outgrowsCitations(subject, run)) {
      return Cause.CITED_READ_CHANGED;
    }
    return run.status() == Run.Status.FAILED && isCall() ? Cause.CALL_FAILED : null;
  }

  /** A fact runs only on what it really found, or on what a person has vouched for. */
  private boolean mayRecordFact(Run today) {
    if (holdsToday(KeptRun.onWhatWasSeen(subject, orders, this::code, null, Reads.NONE))
        || holdsToday(
            KeptRun.onWhatWasSeen(subject, orders, this::code, seenBy(orders), Reads.NONE))) {
      return true;
    }
    boolean isOwed =
        subject.action().home().position().isLive()
            && (first.isCancelled() || first.status() == Run.Status.FAILED)
            && List.of("", input).contains(first.input());
    return isCall() && (isOwed || today.status() == Run.Status.REJECTED) && !keptRun().isDone();
  }

  /** Where code came or went during the repair, its kept run may have been made without that. */
  private Judgement doubt(Cause cause) {
    Judgement right = doubt(cause, code -> code.assuming(Presence.LOADED));
    if (!right.isClaimedIn(subject.recorded())) {
      right = doubt(cause, code -> code.assuming(Presence.MISSING)).unproven();
    }
    boolean isOnlyClaimed =
        cause == Cause.READ_LOST
            || (cause == Cause.HANDLER_MISSING && code(input).presence() == Presence.EITHER);
    return isOnlyClaimed ? right.unproven() : right;
  }

  private Judgement doubt(Cause cause, UnaryOperator<Code> copies) {
    KeptRun kept = keptRun(copies, Reads.NONE);
    approach(kept, cause, Objects.requireNonNull(subject.offered()));
    var doubted =
        new Hold.Doubted(
            kept,
            input,
            run -> doubt(cause, run.withReads(input, Reads.NONE), run),
            earlier -> {
              KeptRun then = keptRun(copies, earlier.run().reads());
              approach(
                  then,
                  Objects.requireNonNull(earlier.doubt()).cause(),
                  Objects.requireNonNull(earlier.offered()));
              return then;
            },
            patches.lastOrder());
    return new Hold(world, rulings, subject, doubted).weigh(doubt(cause, kept.run(), first));
  }

  private void approach(KeptRun kept, Cause cause, String offered) {
    if ((cause == Cause.NOW_REJECTED || cause == Cause.NOW_THROWS) && !code(input).isFact()) {
      kept.approach(offered);
    } else if (cause == Cause.CITED_READ_CHANGED
        && !isVouchedFor()
        && !isEdit()
        && !code(input).isFact()) {
      kept.approachButForCitations(offered);
    }
  }

  private Judgement doubt(Cause cause, Run kept, Run recorded) {
    Run results =
        KeptWrites.inDoubt(kept, recorded, new View(world, subject.partition(), List.of()))
            .withReads(input, Reads.NONE);
    Run answered = KeptWrites.onceKept(results);
    boolean isKept =
        subject.recorded().revisions().stream().anyMatch(shown -> isKept(shown, cause, answered));
    return new Judgement(
        isKept ? answered : results, cause, isKept, false, false, kept, false, true);
  }

  private Run keptRun() {
    return keptRun(code -> code.assuming(Presence.LOADED), Reads.NONE).run();
  }

  private KeptRun keptRun(UnaryOperator<Code> copies, Reads then) {
    return new KeptRun(
        world,
        subject,
        orders,
        then,
        this::seenBy,
        hasOrderedCode() ? given -> copies.apply(code(given)) : null,
        given ->
            copies.apply(
                code(deployed.choose(subject, 0, given), deployed.goesByNumber(subject, 0))));
  }

  private @Nullable Snapshot seenBy(Orders.Standing some) {
    Handler<?> own = deployed.choose(subject, 0, input).handler();
    return some.saw(own != null && own.isFact() ? subject.recorded().revisions() : List.of());
  }

  /** The hash only finds what the decider was shown. Whether that is still so is checked here. */
  private boolean isKept(Revision shown, Cause cause, Run results) {
    Doubt doubt = shown.doubt();
    List<Reads.Remote> citations = shown.run().reads().citations();
    return doubt != null
        && doubt.cause() == cause
        && orders.keeps(doubt.seen())
        && Runs.sameResults(KeptWrites.onceKept(shown.run()), results)
        && holdsToday(shown.run())
        && citations.size() == (isVouchedFor() ? 0 : first.reads().citations().size())
        && world.stillShows(citations);
  }

  private boolean holdsToday(Run run) {
    return !run.isCancelled()
        && run.input().equals(input)
        && world.stillShows(subject.partition(), run.reads());
  }

  private boolean citationsHold() {
    return isVouchedFor() || world.stillShows(first.reads().citations());
  }

  /** Only an action without an era can have been amended under release 0.7.0 or an earlier one. */
  private boolean isVouchedFor() {
    return orders.isVouchedFor(
        repair ->
            !subject.action().era().isRecorded()
                && subject.recorded().revisions().stream()
                    .anyMatch(
                        it ->
                            it.repair() == repair
                                && it.run().isDone()
                                && it.run().reads().citations().isEmpty()));
  }

  private boolean isCall() {
    return !(subject.action().origin() instanceof Origin.Request);
  }

  private boolean isEdit() {
    return subject.action().handler().equals(Action.EDIT);
  }

  private boolean hasOrderedCode() {
    return patches.inForce() != null || orders.codeClock() != 0;
  }

  /** The code in force. */
  private Code code(String given) {
    Ruling.Patch patch = patches.inForce();
    return patch != null
        ? code(deployed.mended(subject, patch), false)
        : code(
            deployed.choose(subject, orders.codeClock(), given),
            deployed.goesByNumber(subject, orders.codeClock()));
  }

  /**
   * Which copies there were is known only for a repair that left a revision. A call that only moves
   * needs none.
   */
  private Code code(Deployed.Choice choice, boolean byNumber) {
    Revision latest = subject.recorded().latest();
    boolean unknown =
        choice.handler() != null
            && latest != null
            && (patches.lastOrder() > rulings.order(latest.repair())
                || ((choice.presence() == Presence.MISSING
                        || subject.earlier().standing().awaitsCode())
                    && rulings.moves.original(subject.id()) != null));
    return new Code(
        world,
        deployed,
        subject,
        choice.handler(),
        unknown ? Presence.EITHER : choice.presence(),
        byNumber);
  }
}

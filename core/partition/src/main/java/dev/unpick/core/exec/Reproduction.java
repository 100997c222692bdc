package dev.unpick.core.exec;

import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs a handler on what an action's record says it saw. That tests whether a release can stand in
 * for code that was never kept, as for history from release 0.3.0, and whether a handler depends on
 * something outside its context.
 */
public final class Reproduction {
  public static final String STRAYS =
      "Run on its recorded input and reads, the handler no longer does what it did. It depends on"
          + " something outside its context, such as a clock, a static field or the environment";

  private Reproduction() {}

  /**
   * Whether a jar's handler does something else in this process. Its classes cannot tell: an
   * identity hash or the default locale may come in through any record, library or JDK method.
   */
  public static boolean strays(Executor executor, Program program, Revised stored, Source others) {
    return program instanceof Program.Handled<?> handled
        && handled.handler().version() == stored.action().version()
        && handled.handler().body() instanceof Watched
        && fails(executor, handled.release(), stored, others);
  }

  /**
   * True only if the loaded code certainly does something else than the code that made the record.
   *
   * @param others for the cells that the record does not have
   * @throws Suspended if that source did
   */
  public static boolean fails(Executor executor, Catalog release, Revised stored, Source others) {
    Action action = stored.action();
    Run recorded = action.handler().equals(Action.EDIT) ? null : firstWitness(stored);
    if (recorded == null) {
      return false;
    }
    Program program = executor.load(release, action.handler(), action.version(), recorded.input());
    if (program instanceof Program.Missing) {
      return false;
    }
    var source = new RecordedSource(recorded, others);
    Run again;
    try {
      again = executor.run(action, recorded.input(), program, source);
    } catch (RecordedSource.Unknown _) {
      return false;
    }
    return switch (again.status()) {
      case DONE -> !recorded.isDone() || !haveSameResults(recorded, again);
      // A borrowed cell may be missing only because its row is.
      case REJECTED -> recorded.isDone() && !source.hasBorrowed();
      case FAILED, CANCELLED -> false;
    };
  }

  /**
   * A run's writes as today's engine records them, or as they are if the program does not make the
   * same ones again. Up to value format 2, an insert did not note what it only added to, or
   * emptied.
   */
  public static List<Write> annotated(
      Executor executor, Action action, Program program, Run recorded, Source others) {
    try {
      Run again =
          executor.run(action, recorded.input(), program, new RecordedSource(recorded, others));
      return again.isDone() && haveSameResults(recorded, again)
          ? recorded.writes().stream()
              .map(
                  write ->
                      Objects.requireNonNull(again.write(write.row())).withBefore(write.before()))
              .toList()
          : recorded.writes();
    } catch (RecordedSource.Unknown _) {
      return recorded.writes();
    }
  }

  /** The earliest run that shows what the handler does. A later one may be of the edited code. */
  private static @Nullable Run firstWitness(Revised stored) {
    Run first = stored.action().run();
    if (isWitness(first)) {
      return first;
    }
    // A request that stays refused is recorded with the reads of another run.
    return stored.action().origin() instanceof Origin.Request
        ? null
        : stored.revisions().stream()
            .filter(revision -> revision.doubt() == null)
            .map(Revision::run)
            .filter(Reproduction::isWitness)
            .findFirst()
            .orElse(null);
  }

  /** A failure is none: it can come from the meter, or from a service that was not loaded yet. */
  private static boolean isWitness(Run run) {
    return run.isDone() || run.status() == Run.Status.REJECTED;
  }

  static boolean haveSameResults(Run one, Run other) {
    return areAlike(one, other) || results(one).equals(results(other));
  }

  /** In the same order and spelling, as nearly all are. Each replay asks, so it hashes nothing. */
  private static boolean areAlike(Run one, Run other) {
    return one.answer().equals(other.answer())
        && one.effects().equals(other.effects())
        && areAlike(one.writes(), other.writes(), Write::effect)
        && areAlike(one.calls(), other.calls(), call -> List.of(call.identity(), call.input()));
  }

  private static <T> boolean areAlike(List<T> some, List<T> others, Function<T, Object> result) {
    boolean alike = some.size() == others.size();
    for (int index = 0; alike && index < some.size(); index++) {
      alike = result.apply(some.get(index)).equals(result.apply(others.get(index)));
    }
    return alike;
  }

  private static String canonical(String json) {
    try {
      return Json.canonical(json);
    } catch (IllegalArgumentException _) {
      return json; // It is empty, or past the limits on what is read.
    }
  }

  /** Without their order, and without what the engine adds to them. */
  private static Set<Object> results(Run run) {
    var results = new HashSet<Object>();
    results.add(canonical(run.answer()));
    run.writes().forEach(write -> results.add(write.effect()));
    run.calls().forEach(call -> results.add(List.of(call.identity(), canonical(call.input()))));
    for (Run.Effect effect : run.effects()) {
      results.add(
          new Run.Effect(
              effect.name(), effect.kind(), effect.reference(), canonical(effect.payload())));
    }
    return results;
  }
}

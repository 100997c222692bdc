package dev.unpick.core.replay;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.core.exec.Source;
import dev.unpick.model.Cells;
import dev.unpick.model.Json;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.VerdictLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What an earlier run of an action saw, but for the values of a repair that is being taken back.
 * What the run did not read is as it is now.
 */
final class EarlierWorld implements Source {
  /** The action just before a repair that is taken back, and after it. */
  private record Step(Revision before, Revision after) {}

  private final DraftSource now;
  private final Revision seen;
  private final @Nullable Revision published;
  private final boolean revokesToo;
  private final List<Step> steps = new ArrayList<>();

  /** Those of repairs that are taken back only in part. */
  private final List<Step> shaken = new ArrayList<>();

  /**
   * For one of a hearing's revisions.
   *
   * @param index its place among them
   * @param mayRest whether it can have values of a repair that is being taken back
   */
  EarlierWorld(Hearing hearing, Revision seen, int index, boolean mayRest) {
    now = hearing.source;
    this.seen = seen;
    RulingSet rulings = hearing.setting.rulings();
    published = mayRest ? hearing.published : null;
    revokesToo = rulings.revokesToo();
    Run first = hearing.action.run();
    Revision before =
        Revision.of(0, first.isCancelled() ? null : first.input(), VerdictLog.NONE, first);
    for (Revision revision : hearing.stored.revisions().subList(0, mayRest ? index + 1 : 0)) {
      if (rulings.takenBack().contains(revision.repair())) {
        steps.add(new Step(before, revision));
      } else if (rulings.shaken().contains(revision.repair())) {
        shaken.add(new Step(before, revision));
      }
      before = revision;
    }
  }

  /**
   * A value that no repair has changed since is as it is now, since a take-back changes nothing
   * else. A revocation does, so there it must go back to what it was before a shaken repair. One
   * that the taken-back repair had brought is as it was before that.
   *
   * @param in finds the value in a revision, if that has it
   */
  private <T> T then(Function<Revision, @Nullable T> in, Supplier<T> current) {
    T value = in.apply(seen);
    boolean unchanged = value != null && published != null && value.equals(in.apply(published));
    if (value == null || (unchanged && !revokesToo)) {
      return current.get();
    }
    for (Step step : unchanged ? shaken : List.<Step>of()) {
      if (value.equals(in.apply(step.after)) && current.get().equals(in.apply(step.before))) {
        return current.get();
      }
    }
    for (Step step : steps) {
      if (value.equals(in.apply(step.after))) {
        return Objects.requireNonNullElse(in.apply(step.before), value);
      }
    }
    return value;
  }

  private boolean isAsSeen() {
    return (published == null || revokesToo) && steps.isEmpty() && shaken.isEmpty();
  }

  private <T> T read(Function<Reads, @Nullable T> in, Supplier<T> current) {
    return then(revision -> in.apply(revision.run().reads()), current);
  }

  /** The input from its parent, given the one that it is offered now, if any. */
  String offered(@Nullable String offer) {
    String text = Objects.requireNonNull(seen.offered());
    String current = Objects.requireNonNullElse(offer, text);
    if (isAsSeen() || !(members(text) instanceof ObjectNode old)) {
      return text;
    }
    JsonNode latest = members(current);
    ObjectNode input = old.objectNode();
    for (var member : old.properties()) {
      String name = member.getKey();
      input.set(
          name,
          then(
              revision -> members(revision.offered()).get(name),
              () -> Objects.requireNonNullElse(latest.get(name), member.getValue())));
    }
    return input.equals(old) ? text : input.equals(latest) ? current : Json.write(input);
  }

  private static JsonNode members(@Nullable String input) {
    return input == null ? Json.MAPPER.missingNode() : Json.read(input, JsonNode.class);
  }

  /** Whether the run would have seen anything else. */
  boolean differs() {
    Reads reads = seen.run().reads();
    return !isAsSeen()
        && !(reads.rows().stream()
                .allMatch(read -> are(read.mask(), read.values(), cell -> cell(read.row(), cell)))
            && reads.guards().stream()
                .allMatch(
                    guard -> guard.held() == atLeast(guard.row(), guard.cell(), guard.floor()))
            && reads.scans().stream()
                .allMatch(
                    scan ->
                        scan.keys()
                            .equals(
                                keys(scan.table(), scan.from(), scan.to(), scan.keys().size() + 1)))
            && shows(reads.remotes()));
  }

  boolean shows(List<Reads.Remote> remotes) {
    return remotes.stream()
        .allMatch(
            read ->
                are(
                    read.mask(),
                    read.values(),
                    cell -> remote(read.partition(), read.row(), read.point(), cell)));
  }

  private static boolean are(long mask, Cells values, IntFunction<Value> source) {
    return (Cells.gather(mask, source).differences(values) & mask) == 0;
  }

  @Override
  public Value cell(RowRef row, int cell) {
    return read(reads -> reads.cell(row, cell), () -> now.cell(row, cell));
  }

  @Override
  public boolean atLeast(RowRef row, int cell, long floor) {
    boolean unknown =
        published != null
            && published.run().isCancelled()
            && steps.stream().anyMatch(step -> hides(step, row, cell, floor));
    return unknown
        ? now.atLeast(row, cell, floor)
        : read(reads -> atLeast(reads, row, cell, floor), () -> now.atLeast(row, cell, floor));
  }

  /** Whether it flipped a guard of a counter, which does not say how this one was before. */
  private static boolean hides(Step step, RowRef row, int cell, long floor) {
    Reads before = step.before.run().reads();
    return atLeast(before, row, cell, floor) == null
        && before.guards().stream()
            .filter(guard -> guard.row().equals(row) && guard.cell() == cell)
            .anyMatch(
                guard ->
                    Boolean.valueOf(!guard.held())
                        .equals(atLeast(step.after.run().reads(), row, cell, guard.floor())));
  }

  private static @Nullable Boolean atLeast(Reads reads, RowRef row, int cell, long floor) {
    Reads.Guard guard = reads.guardImplying(row, cell, floor);
    Value value = reads.cell(row, cell);
    return guard != null
        ? Boolean.valueOf(guard.held())
        : value == null ? null : value.count() >= floor;
  }

  @Override
  public List<String> keys(int table, String from, String to, int limit) {
    return read(
        reads -> reads.keys(table, from, to, limit), () -> now.keys(table, from, to, limit));
  }

  @Override
  public Position readPoint(int partition, RowRef row) {
    return now.readPoint(partition, row);
  }

  @Override
  public Value remote(int partition, RowRef row, Position point, int cell) {
    return read(
        reads -> reads.remote(partition, row, point, cell),
        () -> now.remote(partition, row, point, cell));
  }

  @Override
  public Value replaced(RowRef row, int cell) {
    return now.replaced(row, cell);
  }

  @Override
  public @Nullable String whyTooLarge(Run run) {
    return now.whyTooLarge(run);
  }

  @Override
  public long serial(String sequence, String name) {
    Run.Serial taken = seen.run().serial(sequence, name);
    return taken != null ? taken.number() : now.serial(sequence, name);
  }
}

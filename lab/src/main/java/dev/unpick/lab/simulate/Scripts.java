package dev.unpick.lab.simulate;

import dev.unpick.lab.simulate.Blueprint.Job;
import dev.unpick.lab.simulate.Blueprint.Note;
import dev.unpick.lab.simulate.Blueprint.Shape;
import dev.unpick.model.Limits;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Declaration;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.RowView;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Generates handlers for one service. A handler is a list of steps on one small number, which takes
 * in whatever is read and chooses branches, rows, values and callees.
 */
final class Scripts {
  /** Deeper than a chain of replay-only calls may go. */
  static final int RETRIES = Limits.REPLAY_DEPTH + 4;

  private static final int MAX_NESTING = 2;

  /** One run of a script. */
  private static final class Frame {
    private final Context context;
    private final Job job;
    private final Dialect dialect;
    private int number;

    private Frame(Context context, Job job, Dialect dialect) {
      this.dialect = dialect;
      this.context = context;
      this.job = job;
      this.number = job.value();
    }

    private void absorb(long value) {
      number = Math.floorMod(number * 2L + value, Blueprint.VALUES);
    }
  }

  private interface Step extends Consumer<Frame> {}

  /** A row of the action's own key. */
  private record Own(Shape shape, Function<Frame, String> key) {
    Row in(Frame frame) {
      return frame.context.row(shape.table(), key.apply(frame));
    }
  }

  private final Dice dice;
  private final Set<Feature> features;
  private final List<Blueprint> services;
  private final Blueprint own;
  private final int keys;
  private final List<Supplier<Step>> menu = new ArrayList<>();
  private final List<String> writes = new ArrayList<>();
  private final List<String> calls = new ArrayList<>();

  /**
   * Scripts that seldom insert, and call few handlers, leave something that an absent service
   * cannot reach.
   */
  private final boolean sparse;

  private int names;
  private int nesting;

  Scripts(Dice dice, Set<Feature> features, List<Blueprint> services, Blueprint own, int keys) {
    this.dice = dice;
    this.features = features;
    this.services = services;
    this.own = own;
    this.keys = keys;
    sparse = features.contains(Feature.LONG_OUTAGES);
    menu.addAll(List.of(this::read, this::read, this::read, this::set, this::set, this::set));
    menu.addAll(List.of(this::branch, this::branch, () -> Scripts::forget, this::insert));
    offer(Feature.CALLS, List.of(this::call, this::call, this::call));
    offer(Feature.LOOK_UPS, List.of(this::lookUp, this::lookUp));
    offer(Feature.COUNTERS, List.of(this::add, this::add, this::guard));
    offer(Feature.SCANS, List.of(this::scan, this::insert));
    offer(Feature.DELETES, List.of(this::delete));
    offer(Feature.SERIALS, List.of(this::derive));
    offer(Feature.EFFECTS, List.of(this::effect, this::effect));
    offer(Feature.CHANGING_KINDS, List.of(this::effect, this::effect, this::effect, this::effect));
    offer(Feature.REJECTIONS, List.of(() -> refuse(() -> new Rejection("generated"))));
    offer(Feature.FAILURES, List.of(() -> refuse(() -> new ArithmeticException("generated"))));
    offer(Feature.RETRY_LOOPS, List.of(this::startRetrying));
    offer(Feature.REORDERED_CALLS, List.of(this::callsInAnyOrder, this::callsInAnyOrder));
  }

  private void offer(Feature feature, List<Supplier<Step>> steps) {
    if (features.contains(feature)) {
      menu.addAll(steps);
    }
  }

  /** One script, for each release that has it. It declares just what its steps could do. */
  Function<Dialect, Handler<Job>> next(Endpoint<Job> endpoint, int version) {
    writes.clear();
    calls.clear();
    Step script = block(dice.between(2, sparse ? 5 : 6));
    boolean answers = dice.percent(60);
    var declaration = new Declaration(writes, calls);
    return dialect ->
        Handler.answering(
                endpoint,
                version,
                (context, job) -> {
                  var frame = new Frame(context, job, dialect);
                  script.accept(frame);
                  return answers ? Integer.valueOf(frame.number) : null;
                })
            .declaring(declaration);
  }

  private Field<Long> written(Field<Long> field) {
    writes.add(field.table().name() + "." + field.name());
    return field;
  }

  private void replaced(Shape shape) {
    writes.add(shape.table().name());
  }

  private Endpoint<Job> callee() {
    List<Endpoint<Job>> jobs = dice.pick(services).jobs;
    return called(dice.pick(sparse ? jobs.subList(0, 2) : jobs));
  }

  private Endpoint<Job> called(Endpoint<Job> endpoint) {
    calls.add(endpoint.toString());
    return endpoint;
  }

  private Step block(int length) {
    nesting++;
    List<Step> steps = Stream.generate(() -> dice.pick(menu).get()).limit(length).toList();
    nesting--;
    return frame -> steps.forEach(step -> step.accept(frame));
  }

  private Step nested() {
    return block(nesting > MAX_NESTING ? 0 : dice.between(0, 2));
  }

  private String name() {
    return "n" + names++;
  }

  /** A number that is fixed, comes from the input, or depends on all that has been read. */
  private Function<Frame, Integer> choice(int bound) {
    int fixed = dice.skewed(bound);
    return switch (dice.below(3)) {
      case 0 -> _ -> fixed;
      case 1 -> frame -> (frame.job.value() + fixed) % bound;
      default -> frame -> (frame.number + fixed) % bound;
    };
  }

  private Own line() {
    Function<Frame, Integer> number = choice(Blueprint.LINES);
    return new Own(own.line, frame -> Blueprint.lineKey(frame.job.key(), number.apply(frame)));
  }

  private Own row() {
    return dice.percent(60) ? new Own(own.item, frame -> frame.job.key()) : line();
  }

  /** Does something to a row. If it is missing, the script skips it, creates it, or is rejected. */
  private Step onRow(Own row, BiConsumer<Frame, Row> use) {
    int drawn = dice.below(features.contains(Feature.REJECTIONS) ? 3 : 2);
    int way = sparse && drawn == 1 && dice.percent(95) ? 0 : drawn;
    if (way == 1) {
      replaced(row.shape);
    }
    return frame -> {
      Row handle = row.in(frame);
      if (way == 2 || handle.exists()) {
        use.accept(frame, handle);
      } else if (way == 1) {
        use.accept(frame, handle.insert());
      }
    };
  }

  private BiConsumer<Frame, RowView> reading(Shape shape) {
    Field<Long> field = shape.anyField(dice);
    return switch (dice.below(features.contains(Feature.REJECTIONS) ? 10 : 9)) {
      case 0 -> (frame, row) -> frame.absorb(row.exists() ? 1 : 0);
      case 1 -> (frame, row) -> frame.absorb(row.has(field) ? 1 : 0);
      case 9 -> (frame, row) -> frame.absorb(row.get(field));
      default -> (frame, row) -> frame.absorb(row.find(field).orElse(3L));
    };
  }

  private Step read() {
    Own row = row();
    BiConsumer<Frame, RowView> read = reading(row.shape);
    return frame -> read.accept(frame, row.in(frame));
  }

  private Step set() {
    Own row = row();
    Field<Long> field = written(row.shape.anyField(dice));
    return switch (dice.below(12)) {
      case 0 -> onRow(row, (_, handle) -> handle.clear(field));
      case 1 -> onRow(row, (_, handle) -> handle.set(field, null));
      default -> onRow(row, (frame, handle) -> handle.set(field, (long) frame.number));
    };
  }

  private Step add() {
    Own row = row();
    Function<Frame, Integer> amount = choice(Blueprint.VALUES);
    Field<Long> counter = written(row.shape.anyCounter(dice));
    return onRow(row, (frame, handle) -> handle.add(counter, amount.apply(frame) - 2L));
  }

  private Step guard() {
    Own row = row();
    Field<Long> counter = row.shape.anyCounter(dice);
    int floor = dice.between(-2, 4);
    Step enough = nested();
    Step lacking = nested();
    return onRow(
        row, (frame, handle) -> (handle.atLeast(counter, floor) ? enough : lacking).accept(frame));
  }

  private Step insert() {
    if (sparse && dice.percent(75)) {
      return set();
    }
    Own row = dice.percent(15) ? row() : line();
    Field<Long> field = row.shape.anyField(dice);
    replaced(row.shape);
    return frame -> row.in(frame).insert().set(field, (long) frame.number);
  }

  private Step delete() {
    if (sparse && dice.percent(75)) {
      return set();
    }
    Own row = dice.percent(15) ? row() : line();
    replaced(row.shape);
    return frame -> row.in(frame).delete();
  }

  private Step scan() {
    Function<Frame, Integer> first = choice(Blueprint.LINES);
    int length = dice.between(1, Blueprint.LINES);
    int limit = dice.between(1, 3);
    BiConsumer<Frame, RowView> read = reading(own.line);
    int use = dice.below(4);
    switch (use) {
      case 1 -> written(own.line.counter());
      case 2 -> replaced(own.line);
      default -> {}
    }
    return frame -> {
      String from = Blueprint.lineKey(frame.job.key(), first.apply(frame));
      String to = Blueprint.lineKey(frame.job.key(), first.apply(frame) + length);
      List<Row> rows = frame.context.scan(own.line.table(), from, to, limit);
      frame.absorb(rows.size());
      for (Row row : rows) {
        switch (use) {
          case 0 -> read.accept(frame, row);
          case 1 -> row.add(own.line.counter(), 1);
          case 2 -> row.delete();
          default -> {}
        }
      }
    };
  }

  private Step lookUp() {
    Blueprint other = dice.pick(services);
    Shape shape = dice.percent(70) ? other.item : other.line;
    Function<Frame, Integer> key = choice(keys);
    String suffix = shape.equals(other.item) ? "" : "/" + dice.below(Blueprint.LINES);
    BiConsumer<Frame, RowView> read = reading(shape);
    return frame ->
        read.accept(
            frame, frame.context.lookUp(shape.table(), Blueprint.key(key.apply(frame)) + suffix));
  }

  private Step call() {
    Endpoint<Job> callee = callee();
    Function<Frame, Integer> key = choice(keys);
    Function<Frame, Integer> value = choice(Blueprint.VALUES);
    String name = name();
    return frame -> {
      if (frame.job.fuel() > 0) {
        var job =
            new Job(Blueprint.key(key.apply(frame)), value.apply(frame), frame.job.fuel() - 1);
        frame.context.call(name, callee, job);
      }
    };
  }

  /** Three calls to one key, of which one may be left out. */
  private Step callsInAnyOrder() {
    Endpoint<Job> callee = callee();
    String key = Blueprint.key(dice.skewed(keys));
    String name = name();
    int leftOutAt = dice.below(Blueprint.VALUES);
    return frame -> {
      int calls = frame.job.fuel() == 0 ? 0 : frame.number == leftOutAt ? 2 : 3;
      for (int turn = 0; turn < calls; turn++) {
        int which = (frame.number + (frame.number < 3 ? turn : 2 * turn)) % 3;
        frame.context.call(name + "-" + which, callee, new Job(key, which, frame.job.fuel() / 2));
      }
    };
  }

  private Step startRetrying() {
    Endpoint<Job> retry = called(dice.pick(services).retry);
    Function<Frame, Integer> key = choice(keys);
    String name = name();
    return frame -> {
      if (frame.number == 0) {
        var job = new Job(Blueprint.key(key.apply(frame)), frame.job.value(), RETRIES);
        frame.context.call(name, retry, job);
      }
    };
  }

  private Step effect() {
    int kind = own.kinds.indexOf(dice.pick(own.kinds));
    Function<Frame, Integer> reference = choice(3);
    String name = name();
    return frame -> {
      int number = reference.apply(frame);
      // The first reference's payloads do not name their keys, so they have twins under others.
      String key = number == 0 ? Blueprint.key(0) : frame.job.key();
      frame.dialect.send(kind, frame.context, name, "r" + number, new Note(key, frame.number + 1));
    };
  }

  /** Takes a value that a replay must get again. */
  private Step derive() {
    String name = name();
    return switch (dice.below(5)) {
      case 0 -> frame -> frame.absorb(frame.context.random(name) >>> 40);
      case 1 -> frame -> frame.absorb(frame.context.id(name).hashCode());
      case 2 ->
          frame -> frame.absorb(ChronoUnit.MICROS.between(Instant.EPOCH, frame.context.now()));
      case 3 -> frame -> frame.absorb(frame.context.caller().hashCode());
      default -> number(name);
    };
  }

  /**
   * Scripts absorb only its remainder, which is 0: the oracle is not told the numbers of a replay
   * that is thrown away.
   */
  private Step number(String name) {
    Own row = row();
    Field<Long> field = written(dice.pick(row.shape.plain()));
    return onRow(
        row,
        (frame, handle) ->
            handle.set(
                field,
                Blueprint.VALUES * frame.context.serial("numbers", name + frame.number % 2)));
  }

  private Step branch() {
    int threshold = dice.between(1, Blueprint.VALUES - 1);
    Step low = nested();
    Step high = nested();
    return frame -> (frame.number < threshold ? low : high).accept(frame);
  }

  /** Drops what has been read, so that what follows is the same in any replay. */
  private static void forget(Frame frame) {
    frame.number = frame.job.value();
  }

  private Step refuse(Supplier<RuntimeException> refusal) {
    int unlucky = dice.below(Blueprint.VALUES);
    return frame -> {
      if (frame.number == unlucky) {
        throw refusal.get();
      }
    };
  }
}

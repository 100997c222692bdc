package dev.unpick.lab.simulate;

import static java.util.Objects.requireNonNullElse;

import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Money;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The names that every generated service has. What its handlers do is up to {@link Scripts}. */
final class Blueprint {
  /** For a run whose keys have to be found among any bytes. The verifier's threads inherit it. */
  static final ThreadLocal<String> KEY_PREFIX = new InheritableThreadLocal<>();

  /** Values are few, so that a changed cell often comes right again by itself. */
  static final int VALUES = 5;

  static final int LINES = 4;

  /**
   * The input of every generated handler.
   *
   * @param fuel how much deeper its calls may go
   */
  record Job(String key, int value, int fuel) {}

  /** The payload of every effect. */
  record Note(String key, int amount) {}

  /** What a booking's receiver answered. */
  record Booked(String key, String reference, int tracking) {}

  /** A table with one or more sets of two plain fields and a counter. */
  record Shape(Table table, List<Field<Long>> plain, List<Field<Long>> counters) {
    static Shape of(Table table, int sets) {
      var shape = new Shape(table, new ArrayList<>(), new ArrayList<>());
      for (int set = 0; set < sets; set++) {
        String suffix = set == 0 ? "" : Integer.toString(set);
        shape.plain.addAll(List.of(table.integer("a" + suffix), table.integer("b" + suffix)));
        shape.counters.add(table.counter("n" + suffix));
      }
      return shape;
    }

    Field<Long> counter() {
      return counters.getFirst();
    }

    Field<Long> anyCounter(Dice dice) {
      return counters.size() == 1 ? counter() : dice.pick(counters);
    }

    Field<Long> anyField(Dice dice) {
      return dice.percent(20) ? anyCounter(dice) : dice.pick(plain);
    }
  }

  final String name;
  final Shape item;
  final Shape line;
  final List<Endpoint<Job>> jobs;
  final Endpoint<Job> seed;
  final Endpoint<Job> retry;
  final Endpoint<Job> churn;
  final Endpoint<Job> query;
  final Endpoint<Booked> booked;
  final Endpoint<Note> post;
  final List<EffectKind<Note>> kinds;

  Blueprint(String name, int jobCount, int fieldSets, Dice dice) {
    this.name = name;
    item = Shape.of(Table.of(name, "item"), fieldSets);
    line = Shape.of(Table.scannable(name, "line"), fieldSets);
    jobs = IntStream.range(0, jobCount).mapToObj(i -> endpoint("job" + i, Job.class)).toList();
    seed = endpoint("seed", Job.class);
    retry = endpoint("retry", Job.class);
    churn = endpoint("churn", Job.class);
    query = endpoint("query", Job.class);
    booked = endpoint("booked", Booked.class);
    post = endpoint("post", Note.class);
    Duration day = Duration.ofDays(1);
    kinds =
        List.of(
            outside("booking").voidable().deduplicatedFor(day).onResult(booked),
            outside("hold").voidable().searchable().limitedTo(dice.oneOf(200, 100_000)),
            outside("mail").correctedBy(changes -> new Note(changes.toString(), 0)),
            outside("payment").deduplicatedFor(day),
            EffectKind.into(post, "posting")
                .reversedBy(note -> new Note(note.key, -note.amount))
                .worth(note -> new Money(SumsAreExact.CURRENCY, note.amount)));
  }

  private <I extends Record> Endpoint<I> endpoint(String handler, Class<I> input) {
    return new Endpoint<>(name, handler, input, "key");
  }

  private static EffectKind<Note> outside(String kind) {
    return EffectKind.through("world", kind, Note.class);
  }

  static String key(int number) {
    return requireNonNullElse(KEY_PREFIX.get(), "k") + number;
  }

  static String lineKey(String key, int number) {
    return key + "/" + number;
  }

  /** Declares a handler that runs {@link #book}. */
  Handler<?> result(Handler<?> handler) {
    return handler.writes(item.plain().getLast()).internal();
  }

  /** Declares a handler that runs {@link #enter}. */
  Handler<?> ledger(Handler<?> handler) {
    return handler.writes(item.table()).internal();
  }

  void book(Context context, String key, int tracking) {
    Row row = context.row(item.table(), key);
    if (row.exists()) {
      row.set(item.plain().getLast(), (long) tracking);
    }
  }

  /** A ledger's entry: a row of its own, which no script touches. */
  void enter(Context context, Note note) {
    context
        .row(item.table(), note.key() + "/" + context.id("entry"))
        .insert()
        .add(item.counter(), note.amount());
  }
}

package dev.unpick.lab.simulate;

import dev.unpick.lab.simulate.Blueprint.Note;
import dev.unpick.sdk.Compensation;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How one release of a service declares and requests its effects. From one release to the next a
 * kind may be renamed, gain or lose a member, move to another connector, or change its result
 * handler, and the handler of postings may take another input.
 */
final class Dialect {
  static final String BOOKING = "booking";

  /** In a kind's second name. */
  private static final String RENAMED = "-b";

  private static final List<String> OUTSIDE = List.of(BOOKING, "hold", "mail", "payment");

  /** A payload that has gained a member. */
  record Priced(String key, int amount, String currency) {}

  /** Either payload, as a receiver reads it. A correction names no currency. */
  record Heard(String key, int amount, @Nullable String currency) {
    Heard {
      currency = "".equals(currency) ? null : currency;
    }
  }

  /** What a booking's receiver answered. The ticket is the key that it got. */
  record Ticketed(String key, int tracking, String ticket) {}

  /** The input of a result handler's second version. */
  record Seated(String key, int tracking, String ticket, String seat) {}

  private record Form<P extends Record>(
      Class<P> type, BiFunction<Note, String, P> of, Function<P, Heard> heard) {
    P make(Heard heard) {
      return of.apply(
          new Note(heard.key, heard.amount), heard.currency == null ? "" : heard.currency);
    }
  }

  private static final Form<Note> PLAIN =
      new Form<>(Note.class, (note, _) -> note, it -> new Heard(it.key(), it.amount(), null));
  private static final Form<Priced> PRICED =
      new Form<>(
          Priced.class,
          (note, currency) -> new Priced(note.key(), note.amount(), currency),
          it -> new Heard(it.key, it.amount, it.currency));
  private static final Form<Heard> HEARD =
      new Form<>(
          Heard.class,
          (note, currency) -> new Heard(note.key(), note.amount(), currency),
          it -> it);

  private record Sender<P extends Record>(EffectKind<P> kind, Form<P> form) {
    void send(Context context, String name, String reference, Note note) {
      context.effect(name, kind, reference, form.of.apply(note, "EUR"));
    }
  }

  private final List<Sender<?>> senders = new ArrayList<>();
  private final List<Handler<?>> handlers = new ArrayList<>();

  private Dialect() {}

  /** The blueprint's own kinds. */
  static Dialect usual(Blueprint own) {
    var dialect = new Dialect();
    own.kinds.forEach(kind -> dialect.senders.add(new Sender<>(kind, PLAIN)));
    dialect.handlers.add(
        own.result(Handler.of(own.booked, 1, (on, in) -> own.book(on, in.key(), in.tracking()))));
    dialect.handlers.add(own.ledger(Handler.of(own.post, 1, own::enter)));
    return dialect;
  }

  /** For the release with this number, from 0. */
  static Dialect drawn(Blueprint own, int release, Dice dice) {
    var dialect = new Dialect();
    Endpoint<?> result = dialect.drawResults(own, release, dice);
    for (String kind : OUTSIDE) {
      String connector = dice.percent(65) ? "world" : "moon";
      String name = dice.percent(75) ? kind : kind + RENAMED;
      Form<?> form = dice.percent(50) ? PLAIN : PRICED;
      dialect.senders.add(outside(connector, name, form, result));
    }
    // The second release's ledger takes both inputs, and the third's only the newer.
    var priced = new Endpoint<>(own.name, own.post.name(), Priced.class, "key");
    if (release < 2) {
      dialect.handlers.add(own.ledger(Handler.of(own.post, 1, own::enter)));
    }
    if (release > 0) {
      dialect.handlers.add(
          own.ledger(
              Handler.of(priced, 2, (on, in) -> own.enter(on, new Note(in.key, in.amount)))));
    }
    boolean isPriced = release == 2 || (release == 1 && dice.percent(50));
    dialect.senders.add(isPriced ? posting(priced, PRICED) : posting(own.post, PLAIN));
    return dialect;
  }

  /** Every kind that any drawn release may have, for reading what receivers got. */
  static Dialect heard(Blueprint own) {
    var dialect = new Dialect();
    OUTSIDE.stream()
        .flatMap(kind -> Stream.of(kind, kind + RENAMED))
        .forEach(name -> dialect.senders.add(outside("any", name, HEARD, null)));
    dialect.senders.add(
        posting(new Endpoint<>(own.name, own.post.name(), Heard.class, "key"), HEARD));
    return dialect;
  }

  /** Both result handlers stay in every release. Returns the one that bookings name, if any. */
  private @Nullable Endpoint<?> drawResults(Blueprint own, int release, Dice dice) {
    var endpoints = new ArrayList<Endpoint<?>>();
    for (String name : List.of("booked", "confirmed")) {
      if (release > 0 && dice.percent(50)) {
        var seated = new Endpoint<>(own.name, name, Seated.class, "key");
        handlers.add(
            own.result(Handler.of(seated, 2, (on, in) -> own.book(on, in.key, in.tracking))));
        endpoints.add(seated);
      } else {
        var ticketed = new Endpoint<>(own.name, name, Ticketed.class, "key");
        handlers.add(
            own.result(Handler.of(ticketed, 1, (on, in) -> own.book(on, in.key, in.tracking))));
        endpoints.add(ticketed);
      }
    }
    return dice.percent(20) ? null : endpoints.get(dice.percent(70) ? 0 : 1);
  }

  private static <P extends Record> Sender<P> outside(
      String connector, String name, Form<P> form, @Nullable Endpoint<?> result) {
    EffectKind<P> kind = EffectKind.through(connector, name, form.type);
    Duration day = Duration.ofDays(1);
    return new Sender<>(
        switch (name.replace(RENAMED, "")) {
          case BOOKING -> {
            EffectKind<P> booking = kind.voidable().deduplicatedFor(day);
            yield result == null ? booking : booking.onResult(result);
          }
          case "hold" -> kind.voidable().searchable();
          case "mail" -> kind.correctedBy(changes -> correction(form, changes));
          default -> reversed(kind, form).deduplicatedFor(day);
        },
        form);
  }

  private static <P extends Record> Sender<P> posting(Endpoint<P> post, Form<P> form) {
    return new Sender<>(reversed(EffectKind.into(post, "posting"), form), form);
  }

  private static <P extends Record> EffectKind<P> reversed(EffectKind<P> kind, Form<P> form) {
    return kind.reversedBy(
        payload -> {
          Heard sent = form.heard.apply(payload);
          return form.make(new Heard(sent.key, -sent.amount, sent.currency));
        });
  }

  private static <P extends Record> P correction(
      Form<P> form, List<Compensation.Change<P>> changes) {
    var words = new StringBuilder();
    for (Compensation.Change<P> change : changes) {
      P right = change.right();
      words
          .append(form.heard.apply(change.sent()))
          .append(right == null ? "-" : form.heard.apply(right));
    }
    return form.make(new Heard(words.toString(), 0, null));
  }

  void declareIn(Service.Builder service) {
    senders.forEach(sender -> service.effect(sender.kind));
    handlers.forEach(service::handler);
  }

  /** Requests an effect of the kind that has this place among the blueprint's. */
  void send(int kind, Context context, String name, String reference, Note note) {
    senders.get(kind).send(context, name, reference, note);
  }

  List<EffectKind<?>> kinds() {
    return senders.stream().<EffectKind<?>>map(Sender::kind).toList();
  }
}

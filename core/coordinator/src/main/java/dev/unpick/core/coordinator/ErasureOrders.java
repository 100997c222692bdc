package dev.unpick.core.coordinator;

import static dev.unpick.core.coordinator.Orders.require;

import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Catalog;
import dev.unpick.model.Deployment;
import dev.unpick.model.Hashes;
import dev.unpick.model.Json;
import dev.unpick.model.Limits;
import dev.unpick.model.api.AuditCommand;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.ErasureCommand;
import dev.unpick.model.api.ErasureCommand.Order;
import dev.unpick.model.api.ErasureCommand.Part;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.Reply;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import dev.unpick.model.topology.Safeguards;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** Checks an order to erase, divides it among the partitions, and puts it on record. */
final class ErasureOrders {
  /** See {@link FirstAnswers#once}. */
  static final String KIND = "erase ";

  private static final int MAX_LISTED = 1000;

  private final Catalog catalog;
  private final Erasures erasures;
  private final FirstAnswers answers;
  private final Endorsements endorsements;
  private final StandingOrders standing;

  /** The ids of release 0.7.0's orders, by the hash of an author and its idempotency key. */
  private final StateTable<Long, Long> earlier;

  ErasureOrders(
      Staging staging,
      Catalog catalog,
      Erasures erasures,
      FirstAnswers answers,
      Endorsements endorsements,
      StandingOrders standing) {
    this.catalog = catalog;
    this.erasures = erasures;
    this.answers = answers;
    this.endorsements = endorsements;
    this.standing = standing;
    earlier =
        staging.table(
            Spaces.CONTROL,
            Tables.Control.ERASURE_BY_KEY,
            hash -> Keys.of(hash.longValue()),
            Codec.NUMBER);
  }

  Reply submit(ErasureCommand command, Safeguards safeguards, Expiry expiry, long now) {
    List<Order> orders = execute(command, now);
    return new Reply.Erasures(
        orders,
        safeguards.retentionMicros(),
        TimeUnit.SECONDS.toMicros(expiry.overdueSeconds()),
        expiry.holder(),
        now,
        orders.stream().map(erasures.endings::of).filter(Objects::nonNull).toList(),
        erasures.endings.lastWord(),
        erasures.lagging());
  }

  private List<Order> execute(ErasureCommand command, long now) {
    return switch (command) {
      case ErasureCommand.Erase order -> List.of(take(order, now));
      case ErasureCommand.ListOpen _ -> erasures.open().limit(MAX_LISTED).toList();
      case ErasureCommand.Witness word -> {
        erasures.endings.take(word, erasures.open().toList(), now);
        yield List.of();
      }
      case ErasureCommand.ListErasures(long before, int limit) ->
          LongStream.iterate(
                  Math.clamp(before, 1, erasures.lastId() + 1) - 1, id -> id > 0, id -> id - 1)
              .limit(Math.clamp(limit, 0, MAX_LISTED))
              .mapToObj(erasures::order)
              .toList();
    };
  }

  private Order take(ErasureCommand.Erase command, long now) {
    Control.Author author = command.author();
    List<String> places = command.places().stream().distinct().sorted().toList();
    List<String> keys = command.keys().stream().distinct().sorted().toList();
    long key = Hashes.of(Hashes.of(0, author.principal()), author.idempotencyKey());
    Long id = author.idempotencyKey().isEmpty() ? null : earlier.get(key);
    if (id == null) {
      // A hash of the keys would outlast them.
      List<Object> content = List.of(places, keys.size());
      id = answers.once(KIND, author, content, () -> add(command, places, keys, now).id());
    }
    return requireSame(erasures.order(id), places, keys);
  }

  private Order add(
      ErasureCommand.Erase command, List<String> places, List<String> keys, long now) {
    Control.Author author = command.author();
    long stamp = Math.max(now, erasures.lastStamp() + 1);
    Map<Integer, Part> parts = divide(stamp, command.backupMicros(), places, keys);
    long subject = Hashes.of(0, Json.write(List.of(places, keys)));
    endorsements.requireForErasure(author, subject, now);
    Order order =
        erasures.add(
            new Order(
                0,
                stamp,
                author.principal(),
                author.reason(),
                places,
                keys.size(),
                List.copyOf(parts.keySet()),
                command.backupMicros(),
                null),
            parts);
    var _ = standing.record(noteOf(author, order), now);
    return order;
  }

  static AuditCommand.Note noteOf(Control.Author author, Order order) {
    String detail =
        "erasure %d: %d %s in %s"
            .formatted(
                order.id(),
                order.keys(),
                order.keys() == 1 ? "key" : "keys",
                String.join(", ", order.places()));
    return new AuditCommand.Note(author, "erase", detail);
  }

  private Order requireSame(Order first, List<String> places, List<String> keys) {
    Map<Integer, Part> parts = erasures.partsOf(first);
    require(
        first.places().equals(places)
            && (parts == null
                || parts.equals(divide(first.stamp(), first.backupMicros(), places, keys))),
        Problem.KEY_REUSED,
        "This idempotency key was used for a different command");
    return first;
  }

  private Map<Integer, Part> divide(
      long stamp, long backupMicros, List<String> places, List<String> keys) {
    long until = stamp + backupMicros + TimeUnit.DAYS.toMicros(1);
    check(!places.isEmpty() && !keys.isEmpty(), "Name at least one service, and one key");
    require(
        (long) places.size() * keys.size() <= ErasureCommand.MAX_KEYS,
        Problem.TOO_LARGE,
        "One order erases at most %d keys, counted once in each place"
            .formatted(ErasureCommand.MAX_KEYS));
    for (String key : keys) {
      check(
          !key.isEmpty() && key.length() <= Limits.KEY_CHARS,
          "A key has 1 to %d characters".formatted(Limits.KEY_CHARS));
    }
    var parts = new TreeMap<Integer, Part>();
    for (String place : places) {
      String[] names = place.split("\\.", 2);
      Deployment service = catalog.find(names[0]).orElse(null);
      if (service == null) {
        throw new Refusal(Problem.NOT_FOUND, "There is no service %.63s".formatted(names[0]));
      }
      if (Attached.is(service.service())) {
        check(
            names.length == 2 && !names[1].isEmpty(),
            "%s is a database: name a table, as %<s.TABLE".formatted(names[0]));
        parts
            .computeIfAbsent(
                service.firstPartition(), _ -> new Part(stamp, new ArrayList<>(), keys, until))
            .tables()
            .add(names[1]);
        continue;
      }
      check(names.length == 1, "A key is erased in all tables at once: name only " + names[0]);
      for (String key : keys) {
        check(
            !key.contains("/"),
            "A key is erased with all rows under it: leave out the / and what follows it");
        parts
            .computeIfAbsent(
                service.partitionOf(key), _ -> new Part(stamp, List.of(), new ArrayList<>(), until))
            .keys()
            .add(key);
      }
    }
    return parts;
  }

  private static void check(boolean holds, String mistake) {
    require(holds, Problem.BAD_REQUEST, mistake);
  }
}

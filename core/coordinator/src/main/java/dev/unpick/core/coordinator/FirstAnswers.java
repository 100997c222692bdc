package dev.unpick.core.coordinator;

import static dev.unpick.core.coordinator.Orders.require;

import com.fasterxml.jackson.annotation.JsonCreator;
import dev.unpick.core.revocation.PrincipalState;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Hashes;
import dev.unpick.model.Json;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The one way in for every order that the coordinator takes. It checks the order's idempotency key
 * and its author, and stores the first answer, a refusal too. A copy of an order can wait in a
 * paused node for any time, and must then do nothing.
 */
final class FirstAnswers {
  /** The kind of all orders that are answered with a repair. */
  static final String ABOUT_REPAIRS = "";

  static final Meanwhile WAIT = () -> "Until then it takes only revocations";

  private static final int REASON_CHARS = 2000;

  private record Refused(Problem problem, String detail) {
    /** Up to value format 6 only conflicts were stored, as text. */
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Refused ofConflict(String detail) {
      return new Refused(Problem.CONFLICT, detail);
    }
  }

  private final RepairStore repairStore;
  private final RollCall rollCall;

  /** By an order's key, and by that with the order's content. */
  private final StateTable<String, Long> results;

  /** By either of those. One under the key alone holds for any content. */
  private final StateTable<String, Refused> refusals;

  FirstAnswers(Staging staging, RepairStore repairStore, RollCall rollCall) {
    this.repairStore = repairStore;
    this.rollCall = rollCall;
    results = resultsIn(staging);
    refusals =
        staging.table(
            Spaces.CONTROL,
            Tables.Control.REFUSED_ORDERS,
            key -> new Encoder().text(key).toBytes(),
            Codec.json(Refused.class));
  }

  static StateTable<String, Long> resultsIn(Staging staging) {
    return staging.table(
        Spaces.CONTROL,
        Tables.Control.ORDER_KEYS,
        key -> new Encoder().text(key).toBytes(),
        Codec.NUMBER);
  }

  /** The keys under which a store has the results of one kind of order, by result. */
  static Map<Long, List<String>> keysByResult(Store store, String kind) {
    var keys = new HashMap<Long, List<String>>();
    for (var found : resultsIn(new Staging(store, 0, 1)).all(Tables.Control.ORDER_KEYS)) {
      String key = new Decoder(Staging.untagged(found.key())).text();
      if (key.startsWith(kind)) {
        keys.computeIfAbsent(found.value(), _ -> new ArrayList<>()).add(key);
      }
    }
    return keys;
  }

  /** {@link PrincipalOrders} keeps repairs in the same table, by their content alone. */
  StateTable<String, Long> results() {
    return results;
  }

  /**
   * Carries an order out, unless its author's key has had an answer.
   *
   * @param kind each has idempotency keys of its own
   * @param content what all copies of the order have in common. A hash of it is kept for good
   * @param effect returns the number of what it has made or changed, or throws a refusal
   */
  long once(String kind, Control.Author author, Object content, LongSupplier effect) {
    return once(kind, author, content, WAIT, effect);
  }

  /** What an order does while a roll call keeps it from being carried out. */
  interface Meanwhile {
    /** Returns what to tell the author. */
    String act();
  }

  long once(
      String kind,
      Control.Author author,
      Object content,
      Meanwhile meanwhile,
      LongSupplier effect) {
    if (author.idempotencyKey().isEmpty()) {
      admit(author, meanwhile);
      return effect.getAsLong();
    }
    String key = kind + keyOf(author);
    String keyAndContent = key + Hashes.of(0, Json.write(content));
    Long first = results.get(keyAndContent);
    if (first != null) {
      return first;
    }
    if (results.get(key) != null) {
      throw keyReused();
    }
    requireUnrefused(keyOf(author));
    requireUnrefused(keyAndContent);
    try {
      admit(author, meanwhile);
      long result = effect.getAsLong();
      results.put(key, result);
      results.put(keyAndContent, result);
      return result;
    } catch (Refusal e) {
      keep(keyAndContent, e);
      throw e;
    }
  }

  /** Throws unless an author may give a new order now. */
  void admit(Control.Author author, Meanwhile meanwhile) {
    requireReason(author);
    if (rollCall.isOpen()) {
      throw rollCall.notYet(meanwhile.act());
    }
    requireUnrevoked(author);
  }

  static void requireReason(Control.Author author) {
    require(
        !author.reason().isBlank() && author.reason().length() <= REASON_CHARS,
        Problem.BAD_REQUEST,
        "Give a reason of 1 to " + REASON_CHARS + " characters");
  }

  /** The repair that an author's key has made or changed, with any content. */
  @Nullable Long repairOf(Control.Author author) {
    return author.idempotencyKey().isEmpty() ? null : results.get(keyOf(author));
  }

  /** Refuses an author's key for good, with any content and for orders of any kind. */
  void refuseKey(Control.Author author, Refusal refusal) {
    if (!author.idempotencyKey().isEmpty() && repairOf(author) == null) {
      keep(keyOf(author), refusal);
    }
  }

  private void keep(String order, Refusal refusal) {
    if (!refusal.problem().retryable()
        && refusal.problem() != Problem.KEY_REUSED
        && refusals.get(order) == null) {
      refusals.put(order, new Refused(refusal.problem(), refusal.getMessage()));
    }
  }

  void requireUnrefused(Control.Author author) {
    requireUnrefused(keyOf(author));
  }

  private void requireUnrefused(String order) {
    Refused first = refusals.get(order);
    if (first != null) {
      throw new Refusal(
          first.problem,
          first.detail + ". That was this idempotency key's answer, so use another to try again");
    }
  }

  /**
   * Otherwise a revoked operator could discard its own repair, or reinstate itself. When a roll
   * call has closed, the early blocks are of orders that came after the one in hand.
   */
  void requireUnrevoked(Control.Author author) {
    requireUnrevoked(
        author,
        name -> {
          PrincipalState state = repairStore.stateOf(name);
          return (rollCall.isOpen() ? state : state.withoutEarlyBlock()).isBlocked();
        });
  }

  static void requireUnrevoked(Control.Author author, Predicate<String> isBlocked) {
    for (String name : Authority.namesOf(author)) {
      require(
          !isBlocked.test(name),
          Problem.REVOKED,
          name + " is revoked. Another operator must give this order");
    }
  }

  static Refusal keyReused() {
    return new Refusal(Problem.KEY_REUSED, "This idempotency key was used for a different command");
  }

  private static String keyOf(Control.Author author) {
    return "key " + Json.write(List.of(author.principal(), author.idempotencyKey()));
  }
}

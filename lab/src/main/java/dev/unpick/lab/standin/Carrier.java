package dev.unpick.lab.standin;

import dev.unpick.model.Hashes;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Outcome;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A carrier's books, with no socket or clock. It books anything, and answers with a tracking id.
 */
public final class Carrier {
  /** When it acted on a key, and a hash of what the key asked for. */
  private record Seen(long atMicros, long request, boolean isVoid) {}

  private final Quirks quirks;
  private final Consumer<Received> log;
  private final Map<String, Seen> keys = new HashMap<>();

  public Carrier(Quirks quirks, Consumer<Received> log) {
    this.quirks = quirks;
    this.log = log;
  }

  /** Takes note of what an earlier run of the carrier received. */
  synchronized void remember(Received request) {
    keys.put(
        request.key(),
        new Seen(request.atMicros(), hash(request), request.verb() == Attempt.Verb.VOID));
  }

  public synchronized Outcome handle(Received request) {
    long now = request.atMicros();
    Seen seen = keys.get(request.key());
    if (request.verb() == Attempt.Verb.LOOK_UP) {
      boolean found = seen != null && now - seen.atMicros() >= quirks.searchLagMillis() * 1000;
      return seen != null && found ? answer(request.key(), seen, now) : Outcome.notFound();
    }
    if (seen != null && now - seen.atMicros() < quirks.keyLifetimeMillis() * 1000) {
      return seen.request() == hash(request)
          ? answer(request.key(), seen, now)
          : Outcome.refused("This key was used for another request");
    }
    if (request.verb() == Attempt.Verb.VOID) {
      if (!keys.containsKey(request.amends().getFirst())) {
        return Outcome.refused("There is no such booking");
      }
      if (quirks.isCollected(request.reference())) {
        return Outcome.refused("The parcel has been collected");
      }
    }
    log.accept(request);
    remember(request);
    return answer(request.key(), new Seen(now, 0, request.verb() == Attempt.Verb.VOID), now);
  }

  private Outcome answer(String key, Seen seen, long now) {
    if (!seen.isVoid()) {
      return Outcome.done("{\"tracking\":\"" + tracking(key) + "\"}");
    }
    long left = seen.atMicros() + quirks.voidMillis() * 1000 - now;
    return quirks.voidMillis() > 0 && left > 0 ? Outcome.pending(left) : Outcome.done("");
  }

  /** The tracking id of the booking made under a key. */
  public static String tracking(String key) {
    return "TR" + (1_000_000_000_000L + Math.floorMod(Hashes.of(0, key), 9_000_000_000_000L));
  }

  private static long hash(Received request) {
    return Hashes.of(Hashes.of(0, request.reference()), request.payload());
  }
}

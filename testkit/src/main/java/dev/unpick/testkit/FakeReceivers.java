package dev.unpick.testkit;

import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.history.Releases;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import dev.unpick.sdk.EffectKind;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Receivers that accept everything and write it down. Each deduplicates for exactly as long as its
 * kind declares, so a needless resend shows.
 */
public final class FakeReceivers implements Receiver {
  private record Key(Attempt.Target receiver, String key) {}

  private record Seen(long atMicros, Outcome outcome) {}

  private final MemoryCluster cluster;
  private final List<Attempt> log = new ArrayList<>();
  private final Map<Key, Seen> byKey = new HashMap<>();
  private final Map<String, Function<Attempt, Outcome>> behaviours = new HashMap<>();

  FakeReceivers(MemoryCluster cluster) {
    this.cluster = cluster;
  }

  /** Sets what a kind's receiver answers to sends and voids. It acts only if that is "done". */
  public void behave(EffectKind<?> kind, Function<Attempt, Outcome> behaviour) {
    behaviours.put(kind.name(), behaviour);
  }

  @Override
  public Outcome attempt(Attempt attempt) {
    long now = cluster.timeline().now();
    var key = new Key(attempt.target(), attempt.key());
    Seen seen = byKey.get(key);
    if (attempt.verb() == Attempt.Verb.LOOK_UP) {
      return seen == null ? Outcome.notFound() : seen.outcome;
    }
    if (seen != null
        && isRemembered(attempt, Duration.of(now - seen.atMicros, ChronoUnit.MICROS))) {
      return seen.outcome;
    }
    Outcome outcome = behaviours.getOrDefault(attempt.kind(), _ -> Outcome.done("")).apply(attempt);
    if (outcome.kind() == Outcome.Kind.DONE) {
      byKey.put(key, new Seen(now, outcome));
      log.add(attempt);
    }
    return outcome;
  }

  private boolean isRemembered(Attempt attempt, Duration age) {
    int partition = attempt.effect().action().partition();
    return Stream.concat(Stream.of(cluster.catalog()), Stream.of(partition).flatMap(this::releases))
        .map(release -> release.ofPartition(partition).effect(attempt.kind()))
        .filter(Objects::nonNull)
        .limit(1)
        .anyMatch(kind -> age.compareTo(kind.deduplication()) < 0);
  }

  /** Newest first. A receiver keeps its word after a kind has left the jar. */
  private Stream<Catalog> releases(int partition) {
    byte[] stored =
        cluster.group(partition).store().get(Spaces.META, new byte[] {Tables.Meta.RELEASES});
    return Releases.CODEC.decode(Objects.requireNonNull(stored)).activations().reversed().stream()
        .map(cluster.catalog()::copyOf)
        .filter(Objects::nonNull);
  }

  /** Every send and void that was acted on, oldest first. */
  public List<Attempt> log() {
    return List.copyOf(log);
  }

  /** The payloads of a kind that were sent, reversals and corrections included, oldest first. */
  public <P extends Record> List<P> sent(EffectKind<P> kind) {
    return payloads(kind, Set.of());
  }

  /** The same without those that have been voided. */
  public <P extends Record> List<P> standing(EffectKind<P> kind) {
    return payloads(
        kind,
        log.stream()
            .filter(attempt -> attempt.verb() == Attempt.Verb.VOID)
            .flatMap(attempt -> attempt.amends().stream())
            .collect(Collectors.toSet()));
  }

  private <P extends Record> List<P> payloads(EffectKind<P> kind, Set<String> exceptKeys) {
    return log.stream()
        .filter(attempt -> attempt.kind().equals(kind.name()))
        .filter(attempt -> attempt.verb() == Attempt.Verb.SEND)
        .filter(attempt -> !exceptKeys.contains(attempt.key()))
        .map(attempt -> Json.read(attempt.payload(), kind.payload()))
        .toList();
  }
}

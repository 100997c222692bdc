package dev.unpick.lab.simulate;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.core.history.Holdings;
import dev.unpick.lab.standin.Received;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Store;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a repair counts a posting's money from another amount than history's, its ledger has held
 * that amount since the repair was ordered. Or an earlier run has asked for it, so that it may have
 * been on its way. Or the amount is nothing, and the ledger's very next entry for that posting
 * reverses it. Or an earlier repair may have moved it to or from another action.
 */
final class MoneyStartsFromTheLedger implements Checker {
  private record Entry(String token, long amount) {}

  /** A repair has counted from nothing, which is right only if a reversal was on its way. */
  private record Reversal(String token, int earlierEntries, String complaint) {}

  private final List<Reversal> reversals = new ArrayList<>();
  private final Application application;
  private final Replicas replicas;
  private final Repairs repairs;
  private final Losses losses;
  private final List<Entry> ledger = new ArrayList<>();

  /** By repair, the number of entries from before its order. */
  private final Map<Long, Integer> earlierEntries = new HashMap<>();

  MoneyStartsFromTheLedger(
      Application application, Replicas replicas, Repairs repairs, Losses losses) {
    this.application = application;
    this.replicas = replicas;
    this.repairs = repairs;
    this.losses = losses;
  }

  private boolean isOff() {
    return losses.any() || application.changesKinds();
  }

  @Override
  public void committed(int partition, Batch batch) {
    if (isOff()) {
      return;
    }
    repairs.views().forEach(it -> earlierEntries.putIfAbsent(it.id(), ledger.size()));
    for (Batch.Append record : batch.records()) {
      Received.of(HistoryCodec.ACTION.decode(record.bytes()), application.catalog())
          .ifPresent(it -> ledger.add(new Entry(EffectId.tokenOf(it.key()), amount(it.payload()))));
    }
  }

  @Override
  public void repairDone(RepairView repair) {
    if (isOff()) {
      return;
    }
    List<Long> epochs =
        repair.partitions().stream().map(RepairView.Share::epoch).distinct().toList();
    for (int index = 0; index < replicas.stores().size(); index++) {
      int partition = index + 1;
      Store store = replicas.stores().get(index);
      new Archive(store)
          .forEachRevised(
              action -> {
                var id = new ActionId(partition, action.action().position());
                Holdings.ofClosedEpochs(store, epochs, id.position())
                    .byName()
                    .forEach(
                        (name, held) ->
                            check(repair, action, new EffectId(id, name), held.orElse(null)));
              });
    }
  }

  private void check(
      RepairView repair, Revised action, EffectId effect, Run.@Nullable Effect held) {
    Set<Long> possible = totalsSince(repair, effect.token());
    var references = new HashSet<String>();
    Stream.concat(
            Stream.of(action.action().run()),
            action.revisions().stream().filter(it -> it.repair() != repair.id()).map(Revision::run))
        .forEach(
            run -> {
              Run.Effect form = LostRevisions.named(run, effect.name());
              possible.add(amount(form));
              Stream.ofNullable(form).forEach(it -> references.add(it.reference()));
            });
    for (LostRevisions.Change other : losses.revisions.all()) {
      if (other.repair() != repair.id() && !other.id().equals(effect)) {
        if (other.after() != null && references.contains(other.after().reference())) {
          possible.add(0L);
        }
        if (other.before() != null && references.contains(other.before().reference())) {
          possible.add(amount(other.before()));
        }
      }
    }
    if (!possible.contains(amount(held))) {
      String complaint =
          "Repair %d starts from %s, not %s: %s".formatted(repair.id(), held, possible, action);
      require(held == null, () -> complaint);
      reversals.add(new Reversal(effect.token(), ledger.size(), complaint));
    }
  }

  @Override
  public void ended() {
    for (Reversal reversal : isOff() ? List.<Reversal>of() : reversals) {
      long total = 0;
      boolean hasArrived = false;
      for (int index = 0; index < ledger.size() && !hasArrived; index++) {
        if (ledger.get(index).token.equals(reversal.token)) {
          total += ledger.get(index).amount;
          hasArrived = index >= reversal.earlierEntries;
        }
      }
      require(hasArrived && total == 0, reversal::complaint);
    }
  }

  private Set<Long> totalsSince(RepairView repair, String token) {
    int earlier = earlierEntries.getOrDefault(repair.id(), ledger.size());
    var totals = new HashSet<Long>();
    long total = 0;
    for (int index = 0; index < ledger.size(); index++) {
      if (index >= earlier) {
        totals.add(total);
      }
      total += ledger.get(index).token.equals(token) ? ledger.get(index).amount : 0;
    }
    totals.add(total);
    return totals;
  }

  private static long amount(Run.@Nullable Effect effect) {
    return effect == null ? 0 : amount(effect.payload());
  }

  private static long amount(String payload) {
    return Json.read(payload, JsonNode.class).path("amount").asLong();
  }
}

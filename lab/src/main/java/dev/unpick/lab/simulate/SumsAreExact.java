package dev.unpick.lab.simulate;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.core.history.Holdings;
import dev.unpick.model.Json;
import dev.unpick.model.api.Amount;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Sum;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Store;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A repair's sums of money are those of its revisions, and keep to its limit. {@link
 * MoneyStartsFromTheLedger} checks the stored amounts from which its money starts.
 */
record SumsAreExact(Application application, Replicas replicas, Repairs repairs, Rollout rollout)
    implements Checker {
  /** It has no minor unit. */
  static final String CURRENCY = "JPY";

  @Override
  public void repairDone(RepairView repair) {
    var money = new ArrayList<Sum>();
    List<Long> epochs =
        repair.partitions().stream().map(RepairView.Share::epoch).distinct().toList();
    for (Store store : replicas.stores()) {
      new Archive(store)
          .forEachRevised(
              action -> {
                int last = action.revisions().size() - 1;
                if (last >= 0 && action.revisions().get(last).repair() == repair.id()) {
                  Run before =
                      last == 0 ? action.action().run() : action.revisions().get(last - 1).run();
                  Run after = action.revisions().get(last).run();
                  var holdings = Holdings.ofClosedEpochs(store, epochs, action.action().position());
                  money.add(change(postings(held(before, holdings)), postings(after.effects())));
                }
              });
    }
    // A worth whose code is lost cannot be worked out. It must then be shown as that.
    boolean isUnknown =
        rollout.hasLackedAReleaseSince(repairs.of(repair.id()).createdAt)
            && repair.money().containsKey(Amount.UNKNOWN.currency());
    if (!application.changesKinds()) {
      Sum moved = total(money);
      require(
          isUnknown || moved.equals(total(repair.money().values())),
          () -> "It moved " + moved + ": " + repair);
      Map<String, BigDecimal> limit = repair.moneyLimit();
      require(
          limit == null
              || repair.state() != RepairView.State.DONE
              || moved.gross().compareTo(limit.getOrDefault(CURRENCY, BigDecimal.ZERO)) <= 0,
          () -> "It is past its limit: " + repair);
    }
  }

  private static List<Run.Effect> held(Run recorded, Holdings holdings) {
    return Stream.concat(
            recorded.effects().stream().filter(it -> !holdings.byName().containsKey(it.name())),
            holdings.byName().values().stream().flatMap(Optional::stream))
        .toList();
  }

  private static Map<Object, Long> postings(List<Run.Effect> effects) {
    return effects.stream()
        .filter(effect -> effect.kind().equals("posting"))
        .collect(
            Collectors.toMap(
                effect ->
                    List.of(
                        effect.name(),
                        effect.reference(),
                        Json.read(effect.payload(), JsonNode.class).path("key")),
                effect -> Json.read(effect.payload(), JsonNode.class).path("amount").asLong()));
  }

  private static Sum change(Map<Object, Long> before, Map<Object, Long> after) {
    return total(
        Stream.concat(before.keySet().stream(), after.keySet().stream())
            .distinct()
            .map(
                key ->
                    Sum.of(
                        BigDecimal.valueOf(after.getOrDefault(key, 0L))
                            .subtract(BigDecimal.valueOf(before.getOrDefault(key, 0L)))))
            .toList());
  }

  private static Sum total(Collection<Sum> sums) {
    return sums.stream().reduce(Sum.ZERO, Sum::plus);
  }
}

package dev.unpick.lab.simulate;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.Deployment;
import dev.unpick.model.Json;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Holdings;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.sdk.Compensation;
import dev.unpick.sdk.EffectKind;
import dev.unpick.testkit.MemoryCluster;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** After a loss, an operator hands in what each receiver holds, from its own books. */
record Exports(MemoryCluster cluster) {
  /** Call it while nothing is on its way. */
  void handIn() {
    for (Deployment service : cluster.catalog().services()) {
      for (EffectKind<?> kind : service.service().effects()) {
        if (!(kind.route() instanceof EffectKind.Inside)) {
          String group = "maybe-sent:" + service.name() + ":" + kind.name();
          var holdings = new Holdings(linesOf(service, kind), Holdings.Others.EMPTY);
          cluster
              .inspector(Viewer.operator(Desk.OPERATOR))
              .decide(
                  DecisionOrder.ofGroup("holds", "The receiver's export", group)
                      .withInput(Json.MAPPER.valueToTree(holdings)));
        }
      }
    }
  }

  private List<Holdings.Item> linesOf(Deployment service, EffectKind<?> kind) {
    List<Attempt> log =
        cluster.receivers().log().stream()
            .filter(it -> it.kind().equals(kind.name()))
            .filter(
                it ->
                    cluster
                        .catalog()
                        .ofPartition(it.effect().action().partition())
                        .name()
                        .equals(service.name()))
            .toList();
    if (kind.difference().isPresent() || kind.compensation() instanceof Compensation.Correction) {
      // Their requests do not show what they come to.
      return log.stream()
          .map(it -> new Holdings.Item(null, it.reference(), null, null, null))
          .toList();
    }
    Set<String> takenBack =
        log.stream().flatMap(it -> it.amends().stream()).collect(Collectors.toSet());
    return log.stream()
        .filter(it -> it.amends().isEmpty() && !takenBack.contains(it.key()))
        .map(
            it ->
                new Holdings.Item(
                    null, it.reference(), Json.read(it.payload(), JsonNode.class), it.key(), null))
        .toList();
  }
}

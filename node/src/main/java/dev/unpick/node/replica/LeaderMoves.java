package dev.unpick.node.replica;

import dev.unpick.replication.ReplicatedLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Shows {@link LeaderShares} a node's leaders, and carries out what it plans. */
record LeaderMoves(Services services, Vitals vitals, Map<Integer, Replica> replicas) {
  /** Once a second, from one thread. */
  void keepUp() {
    // Between its slices, a group still has its part of a repair to lose.
    boolean repairs = services.workers().budget().isRepairing(System.nanoTime());
    var led = new ArrayList<LeaderShares.Led>();
    int due = 0;
    for (Map.Entry<Integer, Replica> each : replicas.entrySet()) {
      Replica replica = each.getValue();
      List<String> placed = replica.placed();
      String preferred = placed.isEmpty() ? "" : placed.getFirst();
      due += preferred.equals(services.self()) ? 1 : 0;
      ReplicatedLog log = replica.log();
      if (log != null && services.self().equals(log.leader())) {
        Balancer.Load load = replica.load();
        load = repairs && load != Balancer.Load.SWITCHING ? Balancer.Load.PRESSED : load;
        led.add(new LeaderShares.Led(each.getKey(), preferred, log.status().members(), load));
      }
    }
    vitals.share(led, due).forEach(this::offer);
  }

  /** Hands over if that node's replica is fit. */
  private void offer(int group, String node) {
    Replica replica = replicas.get(group);
    if (replica == null) {
      return;
    }
    ReplicaStatus own = replica.status();
    var _ =
        services
            .survey()
            .apply(group)
            .whenComplete(
                (survey, error) -> {
                  if (error == null && Balancer.successors(own, survey.replicas()).contains(node)) {
                    replica.handOver(node);
                  } else {
                    services.shares().stays(group);
                  }
                });
  }
}

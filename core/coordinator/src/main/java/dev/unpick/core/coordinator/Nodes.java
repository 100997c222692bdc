package dev.unpick.core.coordinator;

import dev.unpick.core.Output;
import dev.unpick.core.Ready;
import dev.unpick.core.link.Bundle;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Where each partition has last spoken from, so that a node gets one message for all of its own.
 */
final class Nodes {
  private final Reports reports;
  private final Map<Integer, Whereabouts> byPartition = new HashMap<>();

  private static final class Whereabouts {
    String node = "";
    long seenAt;
  }

  private static final class Open {
    final List<Bundle.Item> items = new ArrayList<>();
    long bytes;

    Output close(String node) {
      return new Output.ToNode(node, Bundle.CODEC.encode(new Bundle(node, List.of(), items)));
    }
  }

  Nodes(Reports reports) {
    this.reports = reports;
  }

  void take(Bundle bundle, long now) {
    long heardAt = reports.listening().at(now);
    for (Bundle.Item item : bundle.items()) {
      Whereabouts place = byPartition.computeIfAbsent(item.partition(), _ -> new Whereabouts());
      place.node = bundle.node();
      place.seenAt = heardAt;
    }
    for (int partition : bundle.leading()) {
      Whereabouts place = byPartition.get(partition);
      if (place != null && place.node.equals(bundle.node())) {
        place.seenAt = heardAt;
        reports.isThere(partition, now);
      }
    }
  }

  /** The host has to search for a partition that no node has lately vouched for. */
  Ready bundle(Ready ready, long now) {
    var outputs = new ArrayList<Output>();
    var open = new TreeMap<String, Open>();
    for (Output output : ready.outputs()) {
      Whereabouts place = output instanceof Output.Send send ? byPartition.get(send.group()) : null;
      if (place != null
          && reports.listening().at(now) - place.seenAt <= Reports.SILENT_MICROS
          && output instanceof Output.Send(int partition, byte[] envelope)) {
        Open bundle = open.computeIfAbsent(place.node, _ -> new Open());
        bundle.items.add(new Bundle.Item(partition, envelope));
        bundle.bytes += envelope.length;
        if (bundle.bytes >= Bundle.ENOUGH_BYTES) {
          outputs.add(bundle.close(place.node));
          open.remove(place.node);
        }
      } else {
        outputs.add(output);
      }
    }
    open.forEach((node, bundle) -> outputs.add(bundle.close(node)));
    return new Ready(ready.batch(), outputs, ready.needsBarrier());
  }
}

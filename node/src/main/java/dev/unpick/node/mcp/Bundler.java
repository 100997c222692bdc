package dev.unpick.node.mcp;

import static java.util.Objects.requireNonNull;

import dev.unpick.model.Catalog;
import dev.unpick.model.Deployment;
import dev.unpick.model.Hashes;
import dev.unpick.model.Json;
import dev.unpick.model.Limits;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.ReadSetCommand;
import dev.unpick.model.api.ReadSetCommand.Read;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Bundle;
import dev.unpick.node.replica.Groups;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Has the cluster give one receipt for many of a task's older reads. It blocks. */
record Bundler(Catalog catalog, Groups groups, ReadSetQuorum readSets) {
  /** Of each level, the latest stay out of bundles. Twice as many have the rest bundled. */
  private static final int LOOSE_READS = 24;

  private static final int LOOSE_BYTES = 128 << 10;

  /**
   * Replaces reads with bundles, in the list and in the groups. Returns what stopped it, if
   * anything did.
   */
  Reply.@Nullable Refused bundleOlder(String task, List<Read> reads, int group, Caller caller) {
    for (List<Read> members = nextBundle(reads); !members.isEmpty(); members = nextBundle(reads)) {
      Reply reply = cite(members.stream().map(Read::receipt).toList(), group, caller);
      if (reply instanceof Reply.Refused refusal) {
        return refusal;
      }
      Read latest = members.getLast();
      var bundle =
          new Read(
                  requireNonNull(((Reply.Done) reply).receipt()),
                  latest.micros(),
                  latest.level() + 1)
              .beside(narrower(members, group, caller));
      readSets.change(
          new ReadSetCommand.AddRead(task, bundle, members.stream().map(Read::id).toList()));
      reads.set(reads.indexOf(latest), bundle);
      reads.removeAll(new HashSet<>(members));
    }
    return null;
  }

  /** If one cannot be made, the whole bundle is cited in its place. */
  private Map<String, Receipt> narrower(List<Read> members, int group, Caller caller) {
    List<Receipt> whole = members.stream().map(Read::receipt).toList();
    var bundles = new TreeMap<String, Receipt>();
    for (LeftOut leftOut : LeftOut.all(catalog)) {
      List<Receipt> narrow = members.stream().map(it -> leftOut.narrow(it, catalog)).toList();
      if (!narrow.equals(whole) && cite(narrow, group, caller) instanceof Reply.Done done) {
        bundles.put(leftOut.name(), requireNonNull(done.receipt()));
      }
    }
    return bundles;
  }

  private Reply cite(List<Receipt> receipts, int group, Caller caller) {
    String input = Json.write(new Bundle(keyIn(group, caller)));
    var command = new Command.Invoke(caller, "", Action.CITE, input, receipts);
    return groups.execute(group, List.of(command)).join().getFirst();
  }

  private static List<Read> nextBundle(List<Read> reads) {
    for (List<Read> level :
        reads.stream()
            .collect(Collectors.groupingBy(Read::level, TreeMap::new, Collectors.toList()))
            .values()) {
      if (!Read.beforeLatest(level, 2 * LOOSE_READS, 2 * LOOSE_BYTES).isEmpty()) {
        return Read.beforeLatest(level, LOOSE_READS, LOOSE_BYTES).stream()
            .limit(Limits.RECEIPTS)
            .toList();
      }
    }
    return List.of();
  }

  /** A bundle goes to the partition of the write, which needs that one anyway. */
  private String keyIn(int group, Caller caller) {
    Deployment service = catalog.ofPartition(group);
    return LongStream.iterate(0, attempt -> attempt + 1)
        .mapToObj(attempt -> "reads-" + Long.toHexString(Hashes.of(attempt, caller.principal())))
        .filter(key -> service.partitionOf(key) == group)
        .findFirst()
        .orElseThrow();
  }
}

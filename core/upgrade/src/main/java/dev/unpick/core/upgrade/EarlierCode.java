package dev.unpick.core.upgrade;

import dev.unpick.core.state.Staging;
import dev.unpick.model.Catalog;
import dev.unpick.model.Deployment;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Releases;
import dev.unpick.model.history.Releases.Activation;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Format 1 records no activations, only since when the last jars had been loaded. The versions that
 * were active before that are read off the actions that ran.
 */
final class EarlierCode implements Conversion {
  /** A longer history is sampled evenly, so that converting it takes a second at most. */
  private static final int SAMPLES = 1000;

  private static final int RECORDS_PER_SAMPLE = 100;

  private record Seen(long clock, String handler, int version) {}

  @Override
  public void convert(int group, Catalog catalog, Staging staging) {
    if (group == Catalog.COORDINATOR) {
      return;
    }
    Store store = staging.store();
    Deployment service = catalog.ofPartition(group);
    byte[] ceiling = store.get(Spaces.META, new byte[] {Tables.Meta.CLOCK_CEILING});
    long upgradedAt = ceiling == null ? 0 : Codec.NUMBER.decode(ceiling);
    long unknownUntil = upgradedAt;
    byte[] mark = store.get(Spaces.META, new byte[] {Tables.Meta.FORMER_CODE_MARK});
    if (mark != null) {
      var in = new Decoder(mark);
      if (in.fixed() == catalog.fingerprint()) {
        unknownUntil = in.number();
      }
    }
    List<Activation> activations = inferred(changes(store, unknownUntil), service.latestVersions());
    activations.add(
        new Activation(
            unknownUntil,
            catalog.fingerprint(),
            catalog.partitionCount(),
            service.latestVersions()));
    staging
        .register(Spaces.META, Tables.Meta.RELEASES, Releases.CODEC, Releases.NONE)
        .set(new Releases(activations, upgradedAt));
  }

  /** Each handler's first action, and each that ran another version than the one before it. */
  private static List<Seen> changes(Store store, long until) {
    var changes = new ArrayList<Seen>();
    var last = new TreeMap<String, Integer>();
    long after = 0;
    for (int left = SAMPLES; left > 0 && after < until; left--) {
      List<byte[]> records = store.records(after, RECORDS_PER_SAMPLE);
      long start = after;
      for (byte[] record : records) {
        Action action = HistoryCodec.ACTION.decode(record);
        after = action.position().clock();
        start = start == 0 ? after : start;
        int version = action.version();
        if (after <= until
            && version != 0
            && !action.handler().equals(Action.EDIT)
            && !Integer.valueOf(version).equals(last.put(action.handler(), version))) {
          changes.add(new Seen(after, action.handler(), version));
        }
      }
      if (records.isEmpty()) {
        break;
      }
      if (store.recordCount() > SAMPLES * RECORDS_PER_SAMPLE) {
        after = Math.max(after, start + (until - start) / left);
      }
    }
    return changes;
  }

  /** A version holds from its first action on. A handler that never ran has today's. */
  private static List<Activation> inferred(List<Seen> changes, Map<String, Integer> latest) {
    var versions = new TreeMap<>(latest);
    changes.reversed().forEach(seen -> versions.put(seen.handler, seen.version));
    var activations = new ArrayList<Activation>();
    activations.add(Activation.ofVersions(0, new TreeMap<>(versions)));
    for (Seen seen : changes) {
      if (!Integer.valueOf(seen.version).equals(versions.put(seen.handler, seen.version))) {
        activations.add(Activation.ofVersions(seen.clock - 1, new TreeMap<>(versions)));
      }
    }
    return activations;
  }
}

package dev.unpick.backup;

import dev.unpick.model.Hashes;
import java.util.List;

/**
 * What a node runs.
 *
 * @param groups how many the cluster has, with the coordinator
 * @param release the fingerprint of its jars
 * @param files the names under which it has uploaded its layout and its kept releases
 */
public record Deployed(int groups, long release, List<String> files) {
  /** Services are only ever added or rolled back, so these tell layouts apart. */
  public static String layoutName(int groups, List<String> rolledBack) {
    String mark =
        rolledBack.isEmpty() ? "" : "-" + Long.toHexString(Hashes.of(0, rolledBack.toString()));
    return "layout-" + groups + mark + ".json";
  }
}

package dev.unpick.backup;

import java.util.List;

/**
 * What a node runs.
 *
 * @param groups how many the cluster has, with the coordinator
 * @param release the fingerprint of its jars
 * @param files the names under which it has uploaded its layout and its kept releases
 */
public record Deployed(int groups, long release, List<String> files) {
  /** Services are only ever added, so the number of groups tells layouts apart. */
  public static String layoutName(int groups) {
    return "layout-" + groups + ".json";
  }
}

package dev.unpick.core;

import java.time.Duration;

/**
 * What a host chooses for its machines.
 *
 * @param cluster a name unique to this cluster, which makes its effects' keys unique at a receiver
 * @param retention how long history stays repairable
 * @param cacheEntries how many decoded entries each cache keeps. The store has a cache of bytes
 *     below them, and decoded entries that outlive a young collection lengthen its pause.
 * @param sliceSteps how many actions one slice of repair visits or publishes
 * @param beforeHandler run before each piece of a service's code, so that a host that meters loops
 *     can reset its count
 */
public record Settings(
    String cluster, Duration retention, int cacheEntries, int sliceSteps, Runnable beforeHandler) {
  public static Settings defaults(String cluster) {
    return new Settings(cluster, Duration.ofDays(30), 2048, 32, () -> {});
  }
}

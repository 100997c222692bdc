package dev.unpick.lab.bench;

import java.util.Locale;

/** Which services run, and in how many processes. */
public enum Shape {
  /** The five services, partitioned to suit the machine, with one process a replica. */
  TIDEWELL(1, true, 1024),

  /** The same partitions on three processes, as three machines would hold them. */
  SHARED(1, false, 4096),

  /** Ten regions of the five, with one process a replica: 153 processes. */
  FLEET(10, true, 256),

  /** The five services on three processes, which even two cores can carry. */
  COMPACT(1, false, 1024);

  private static final int CORES_PER_PARTITION = 16;

  private final int regions;
  private final boolean processPerReplica;
  private final int heapMegabytes;

  Shape(int regions, boolean processPerReplica, int heapMegabytes) {
    this.regions = regions;
    this.processPerReplica = processPerReplica;
    this.heapMegabytes = heapMegabytes;
  }

  public int regions() {
    return regions;
  }

  public boolean processPerReplica() {
    return processPerReplica;
  }

  int heapMegabytes() {
    return heapMegabytes;
  }

  boolean isPartitioned() {
    return this == TIDEWELL || this == SHARED;
  }

  /** Of each service. Orders gets twice as many, since it takes most of the damage. */
  int partitions() {
    return isPartitioned()
        ? Math.max(1, Runtime.getRuntime().availableProcessors() / CORES_PER_PARTITION)
        : 1;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}

package dev.unpick.model;

import dev.unpick.model.attach.Attached;
import dev.unpick.model.history.Call;
import dev.unpick.model.history.Releases.Activation;
import dev.unpick.sdk.Service;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * The services of a cluster and their partitions. Group 0 is the coordinator. Partitions are
 * numbered from 1 in the order of the services, so a cluster may only add services at the end.
 */
public final class Catalog {
  public static final int COORDINATOR = 0;

  private final Map<String, Deployment> byName = new LinkedHashMap<>();
  private final List<Deployment> byPartition = new ArrayList<>();
  private final Map<Long, Catalog> releases = new ConcurrentHashMap<>();
  private long fingerprint;
  private boolean trustsDeclarations;
  private volatile @Nullable Catalog trusting;
  private LongFunction<@Nullable List<Service>> keptCode = _ -> null;

  /** Adds a service after the others. Call it only while setting up. */
  public Catalog add(Service service, int partitions) {
    if (partitions < 1 || byName.containsKey(service.name())) {
      throw new IllegalArgumentException(
          "The service " + service.name() + " must be listed once, with one partition or more");
    }
    if (partitions > 1 && Attached.is(service)) {
      throw new IllegalArgumentException(
          "The attached service " + service.name() + " has one partition");
    }
    var deployment = new Deployment(service, byPartition.size() + 1, partitions);
    byName.put(service.name(), deployment);
    byPartition.addAll(Collections.nCopies(partitions, deployment));
    return this;
  }

  /** Sets a number that changes whenever the services' code may have. Call it while setting up. */
  public Catalog withFingerprint(long ofCode) {
    fingerprint = ofCode;
    return this;
  }

  public long fingerprint() {
    return fingerprint;
  }

  /**
   * Says where to find the services of other releases, by fingerprint. Call it while setting up.
   */
  public Catalog withKeptCode(LongFunction<@Nullable List<Service>> copies) {
    keptCode = copies;
    return this;
  }

  /**
   * This cluster with the code of a release, or null if there is no copy of it. A service that the
   * release lacks keeps its own code. Any thread may ask.
   */
  public @Nullable Catalog release(long ofCode) {
    if (ofCode == fingerprint) {
      return this;
    }
    List<Service> kept = keptCode.apply(ofCode);
    return kept == null ? null : releases.computeIfAbsent(ofCode, _ -> with(kept, ofCode));
  }

  /** The release that an activation names, or null if this node has no copy that it can use. */
  public @Nullable Catalog copyOf(Activation activation) {
    return activation.namesItsCode() && activation.partitions() <= partitionCount()
        ? release(activation.fingerprint())
        : null;
  }

  /** The same cluster, with other code for some of its services. */
  public Catalog with(List<Service> kept, long ofCode) {
    var release = new Catalog().withFingerprint(ofCode);
    for (Deployment own : byName.values()) {
      release.add(
          kept.stream()
              .filter(it -> it.name().equals(own.name()))
              .findFirst()
              .orElse(own.service()),
          own.partitions());
    }
    return release;
  }

  /**
   * The same code, as release 0.3.0 ran it: a handler's own declaration of a table or an endpoint
   * goes unchecked, and says which cell a field is. It is for replaying what that release recorded.
   */
  public Catalog trustingDeclarations() {
    Catalog known = trusting;
    if (known == null) {
      known = with(List.of(), fingerprint);
      known.trustsDeclarations = true;
      trusting = known;
    }
    return known;
  }

  public boolean trustsDeclarations() {
    return trustsDeclarations;
  }

  /** A release's name for people and files. */
  public static String releaseName(long ofCode) {
    return HexFormat.of().toHexDigits(ofCode);
  }

  /** Replicas run the same code on the same services if this is equal. */
  public long identity() {
    return Hashes.of(fingerprint, partitionCount());
  }

  public List<Deployment> services() {
    return List.copyOf(byName.values());
  }

  /** Partitions are numbered from 1 to this. */
  public int partitionCount() {
    return byPartition.size();
  }

  public Optional<Deployment> find(String service) {
    return Optional.ofNullable(byName.get(service));
  }

  /**
   * Their services' names. One that is too new for this catalog is left out: no code here reads it.
   */
  public Set<String> servicesOf(Set<Integer> partitions) {
    return partitions.stream()
        .filter(it -> it <= partitionCount())
        .map(it -> ofPartition(it).name())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  public Deployment serviceOrThrow(String service) {
    return find(service)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "There is no service " + service + " in this cluster"));
  }

  public Deployment ofPartition(int partition) {
    return byPartition.get(partition - 1);
  }

  /** The partition that runs a call. */
  public int targetOf(Call call) {
    return serviceOrThrow(call.service()).partitionOf(call.key());
  }

  public boolean hasTable(int partition, int table) {
    return partition >= 1
        && partition <= partitionCount()
        && (table == RowRef.ANSWERS || table < ofPartition(partition).service().tables().size());
  }

  /** A group's name for people: {@code coordinator}, or {@code billing/2}. */
  public String groupName(int group) {
    if (group == COORDINATOR || group > partitionCount()) {
      return group == COORDINATOR ? "coordinator" : "partition " + group;
    }
    Deployment deployment = ofPartition(group);
    return deployment.name() + "/" + (group - deployment.firstPartition());
  }

  /** Which of a service's partitions, from 0, holds a key: the CRC-32 of its UTF-8, modulo. */
  public static int shard(String key, int partitions) {
    var crc = new CRC32();
    crc.update(RowRef.partitionKey(key).getBytes(StandardCharsets.UTF_8));
    return (int) (crc.getValue() % partitions);
  }
}

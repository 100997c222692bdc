package dev.unpick.lab.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.core.Settings;
import dev.unpick.lab.protocol.Depot.Amount;
import dev.unpick.lab.protocol.Depot.At;
import dev.unpick.lab.protocol.Depot.Via;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.store.Store;
import dev.unpick.oracle.Oracle;
import dev.unpick.oracle.Report;
import dev.unpick.sdk.Endpoint;
import dev.unpick.testkit.Actor;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.MemoryCluster;
import dev.unpick.testkit.Network;
import dev.unpick.testkit.RefusedException;
import dev.unpick.testkit.TestCluster;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/**
 * The stage for directed tests: three depots of one partition each, whose bins {@code a} and {@code
 * b} start with the value 1. Whatever a test asserts, the oracle must also agree at its end.
 */
abstract class ThreeDepots {
  static final At A = new At("a");
  static final At B = new At("b");

  private final Map<String, Depot> depots = new LinkedHashMap<>();
  final Depot north = new Depot("north", depots);
  final Depot south = new Depot("south", depots);
  final Depot east = new Depot("east", depots);
  final TestCluster unpick = TestCluster.of(catalog(), Settings.defaults("test"));
  final MemoryCluster cluster = unpick.cluster();
  final Actor bot = unpick.as("bot");
  final Actor ann = unpick.as("ann");

  private Catalog catalog() {
    var catalog = new Catalog();
    depots.values().forEach(depot -> catalog.add(depot.service(), 1));
    return catalog;
  }

  @BeforeEach
  void fillTheBins() {
    for (Depot depot : depots.values()) {
      ann.insert(depot.bin, "a", Map.of("value", 1));
      ann.insert(depot.bin, "b", Map.of("value", 1));
    }
  }

  @AfterEach
  void theOracleAgrees() {
    unpick.settle();
    List<Store> stores = cluster.partitions().stream().map(Group::store).toList();
    Report report = Oracle.of(cluster.catalog(), stores, unpick.repairs()).thoroughly().check();
    assertThat(report.examples()).isEmpty();
  }

  static Amount amount(long amount) {
    return new Amount("a", amount);
  }

  static Via via(Depot depot) {
    return new Via("a", depot.name);
  }

  static <I extends Record> Command invocation(Endpoint<I> endpoint, I input, Receipt... cited) {
    return new Command.Invoke(
        Caller.of("ann"), "", endpoint.name(), Json.write(input), List.of(cited));
  }

  Group group(Depot depot) {
    return cluster.partitionOf(depot.name, "a");
  }

  Network.Hold cut(Group from, Group to) {
    return cluster.network().hold((f, t) -> f == from.number() && t == to.number());
  }

  void pass(long millis) {
    cluster.timeline().runFor(Duration.ofMillis(millis));
  }

  RepairView.State stateOf(RepairView repair) {
    return unpick.show(repair).state();
  }

  List<Revision> revisions(Reply.Done done) {
    Revised revised = unpick.revised().get(done.action());
    return revised == null ? List.of() : revised.revisions();
  }

  long executions(RepairView repair) {
    return unpick.show(repair).partitions().stream().mapToLong(p -> p.tally().executions()).sum();
  }

  static void assertRefused(Problem problem, Runnable request) {
    assertThatThrownBy(request::run)
        .isInstanceOfSatisfying(
            RefusedException.class, refusal -> assertThat(refusal.problem()).isEqualTo(problem));
  }
}

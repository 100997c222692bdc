package dev.unpick.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.cli.CafeCluster.Ran;
import dev.unpick.model.Json;
import dev.unpick.node.Node;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.storage.file.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An operator hands in what a bank holds, after a restore has lost one of its refunds. */
@Timeout(180)
class HoldsCommandTest extends InProcessCafe {
  public record Sum(String to, long cents) {}

  private static final String GROUP = "--group=maybe-sent:pay:wire";
  private static final Endpoint<Sum> BANK = new Endpoint<>("pay", "bank", Sum.class, "to");
  private static final EffectKind<Sum> WIRE =
      EffectKind.into(BANK, "wire").reversedBy(sum -> new Sum(sum.to, -sum.cents));

  /** No restore takes these back. */
  private final Queue<Sum> booked = new ConcurrentLinkedQueue<>();

  private final Service service =
      Service.named("pay")
          .effect(WIRE)
          .handler(Handler.of(BANK, 1, (_, sum) -> booked.add(sum)).internal())
          .handler(
              Handler.of(
                  new Endpoint<>("pay", "wire", Sum.class, "to"),
                  1,
                  (it, sum) -> it.effect("w", WIRE, sum.to, sum)))
          .build();

  @Override
  String layout() {
    return BACKUP
        + "replicas: 1\n"
        + "services: [{name: pay, partitions: 2}]\nnodes: [{name: n1, port: %s, peerPort: %s}]\n";
  }

  @Test
  void oneFileSettlesTheKind_andTheRestIsAnsweredByItsId() throws Exception {
    loseTheRefundsOf("ann", "dora");
    try (var _ = startBank()) {
      List.of("ann", "bob", "dora").forEach(this::revoke);
      exits(0, "restore", "release", "--reason=Go");
      awaitDecisions(3);

      assertThat(holds("reference,payload\nann,{cents\n").toString()).contains("line 2");
      assertThat(holds("customer;payload\n").toString()).contains("no column", "--delimiter");
      assertThat(holds("reference,payload\nann,\"{\"\"sum\"\":1}\"\n").toString())
          .contains("no payload of the kind");
      awaitDecisions(3);
      assertThat(holds("\uFEFFDate,Reference,Payload\r\nMay,ann,null\r\nMay,dora,\r\n").exitCode())
          .isZero();
      revoke("cleo");
      awaitBooked(8);
      awaitDecisions(1);

      String id = exits(0, "decision", "list", GROUP).findValue("id").asText();
      exits(0, "decision", "holds", id, "--nothing", "--reason=Refunded");
      awaitDecisions(0);
    }

    assertThat(booked).hasSize(8).doesNotHaveDuplicates();
  }

  private void loseTheRefundsOf(String... payers) throws Exception {
    String before;
    try (var _ = startBank()) {
      for (String payer : List.of("ann", "bob", "cleo", "dora")) {
        exits(0, "call", "pay.wire", Json.write(new Sum(payer, 500)), "--as=" + payer);
      }
      awaitBooked(4);
      Thread.sleep(500); // For the outbox to hear of them.
      before = backedUp();
      List.of(payers).forEach(this::revoke);
      awaitBooked(4 + payers.length);
    }
    Folders.delete(folder.resolve("data"));
    exits(0, "restore", before);
  }

  private Node startBank() throws IOException {
    return Node.start(cluster, "n1", List.of(service), () -> {});
  }

  private void revoke(String payer) {
    exits(0, "revoke", payer, "--apply", "--reason=Wrong");
  }

  private Ran holds(String csv) throws IOException {
    String file = "--file=" + Files.writeString(folder.resolve("bank.csv"), csv);
    return run(cluster, "decision", "holds", GROUP, file, "--others=unchanged", "--reason=Export");
  }

  private void awaitBooked(int count) throws InterruptedException {
    while (booked.size() < count) {
      Thread.sleep(50);
    }
  }

  private void awaitDecisions(int count) throws InterruptedException {
    while (repeat("decision", "list").json().at("/groups/0/count").asInt() != count) {
      Thread.sleep(50);
    }
  }
}

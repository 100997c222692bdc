package dev.unpick.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.backup.Backup;
import dev.unpick.backup.objects.BackupException;
import dev.unpick.client.Operator;
import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.Orders;
import dev.unpick.node.Clients;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.auth.KeyRing;
import dev.unpick.node.auth.Role;
import dev.unpick.node.auth.Tokens;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Orders that come after a repair which an outage holds up, or after a restore. */
@Timeout(180)
class LaterOrdersTest extends InProcessCafe {
  @Override
  String layout() {
    return TWO_NODES + BACKUP;
  }

  @Test
  void amendmentsFromAFileOvertake() throws IOException {
    try (var _ = start("n1")) {
      holdUpARepair();
      String note = edit("cafe.tab", "note=oops", "clerk");
      Path file = Files.writeString(folder.resolve("undo.csv"), "action,undo\n" + note + ",yes\n");

      CafeCluster.run(
          cluster.file(), "amend", file.toString(), "--reason=Slip", "--cluster=" + cluster.file());
      JsonNode approved = exits(0, "repair", "apply", "2", "--no-limit", "--no-wait");

      assertThat(approved.at("/repair/turn/reason").asText()).isNotEqualTo("related-order");
      assertThat(exits(0, "repair", "apply", "2", "--no-limit").at("/repair/state").asText())
          .isEqualTo("done");
    }
  }

  @Test
  void aSecondApprovalOfOneThatWaitsIsSavedAtOnce() throws IOException {
    try (var _ = start("n1")) {
      holdUpARepair();
      exits(3, "reinstate", "bot", "--reason=Innocent");
      exits(0, "repair", "apply", "2", "--no-wait", "--no-limit", "--as=ann");

      JsonNode second = exits(0, "repair", "apply", "2", "--no-wait", "--as=bob");

      assertThat(second.at("/repair/orders").findValuesAsText("principal")).endsWith("ann", "bob");
    }
  }

  @Test
  void aSecondRestoreOffersTheRevocationsThatFollowedTheFirst() throws Exception {
    String at;
    try (var _ = start("n1");
        var _ = start("n2")) {
      edit("cafe.menu", "price=90", "bot");
      at = backedUp();
    }
    Files.move(folder.resolve("data"), folder.resolve("lost"));
    exits(0, "restore", at);
    try (var _ = start("n1");
        var _ = start("n2")) {
      exits(0, "revoke", "bot", "--apply", "--reason=Wrong");
      backedUp();
    }
    Files.move(folder.resolve("data"), folder.resolve("lost-again"));

    JsonNode offered = exits(0, "restore", at).get("revocations");

    assertThat(offered.findValuesAsText("principal")).containsExactly("bot");
  }

  /** The log files of the middle order go bad. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ordersOnBothSidesOfLaterDamageAreHonoured_andItHoldsTheRelease(boolean isDeleted)
      throws Exception {
    String at;
    List<Path> struck;
    try (var _ = start("n1");
        var _ = start("n2")) {
      edit("cafe.menu", "price=90", "clerk");
      at = backedUp();
      exits(0, "erase", "cafe", ON_N1, "--reason=Before");
      exits(0, "revoke", "bot", "--reason=Before");
      backedUp();
      List<Path> sound = logs();
      exits(0, "revoke", "unknown", "--reason=Lost");
      backedUp();
      struck = logs().stream().filter(it -> !sound.contains(it)).toList();
      exits(0, "erase", "cafe", ON_N2, "--reason=After");
      exits(0, "revoke", "late", "--reason=After");
      backedUp();
    }
    for (Path log : struck) {
      byte[] bytes = Files.readAllBytes(log);
      bytes[0] ^= 1;
      Files.delete(log);
      if (!isDeleted) {
        Files.write(log, bytes);
      }
    }
    Files.move(folder.resolve("data"), folder.resolve("lost"));

    exits(0, "restore", at);

    try (var _ = start("n1");
        var _ = start("n2")) {
      assertThat(exits(0, "erasures").findValuesAsText("reason"))
          .containsExactly("After", "Before");
      for (String agent : List.of("bot", "late")) {
        var write =
            run(cluster, "edit", "cafe.menu", "tea", "price=1", "--insert", "--as=" + agent);
        assertThat(write.toString()).contains("revoked");
      }
      assertThat(exits(0, "restore", "status").at("/restore/unread/0").asText())
          .contains("erasures");
      exits(0, "revoke", "bot", "--reason=Again");
      assertThat(run(cluster, "restore", "release", "--reason=r").toString())
          .contains("erased rows may be back");
      exits(0, "restore", "release", "--reason=r", "--without-revocations");
      assertThat(exits(0, "decision", "show", "1:history-lost").toString())
          .contains("erased rows may be back");
    }
  }

  private List<Path> logs() throws IOException {
    try (Stream<Path> files = Files.walk(folder.resolve("first/log"))) {
      return files.filter(it -> it.getFileName().toString().matches("\\d.*-n1")).toList();
    }
  }

  @Test
  void aMachineThatNeverUploadsAfterARestoreCostsOnlyItsOwnGroups() throws Exception {
    try (var _ = start("n1");
        var _ = start("n2")) {
      exits(0, "edit", "cafe.menu", ON_N2, "price=1", "--insert");
      backedUp();
    }
    Files.move(folder.resolve("data"), folder.resolve("lost"));
    exits(0, "restore");
    try (var _ = start("n1");
        var _ = startWithoutBackup("n2");
        Backup backup = Backup.open(folder.toString())) {
      edit("cafe.menu", "price=2", "clerk");
      Instant written = Instant.now();
      while (!reaches(backup, written)) {
        Thread.sleep(200);
      }
    }
    Files.move(folder.resolve("data"), folder.resolve("lost-again"));

    exits(0, "restore");

    try (var _ = start("n1");
        var _ = start("n2")) {
      exits(0, "edit", "cafe.menu", ON_N1, "price=3", "--as=ann");
      exits(0, "edit", "cafe.menu", ON_N2, "price=3", "--as=ann");
    }
  }

  private static boolean reaches(Backup backup, Instant time) {
    try {
      return backup.latestCut().time().isAfter(time);
    } catch (BackupException _) {
      return false; // Its first bases are on their way.
    }
  }

  @Test
  void aNodeThatRestartsWhileTheCoordinatorIsDownGoesOnUploading() throws Exception {
    try (var _ = start("n1");
        var _ = start("n2")) {
      backedUp();
    }
    Instant stopped = Instant.now().plusSeconds(1);

    try (var _ = start("n2");
        Backup backup = Backup.open(folder.toString())) {
      while (backup.latestCut().time().isBefore(stopped)) {
        Thread.sleep(200);
      }
      assertThat(backup.latestCut().stragglers()).containsOnlyKeys(0, 1);
    }
  }

  @Test
  void statusNamesAnOpenPlanHoweverManyRepairsFollowIt() throws IOException {
    String token =
        new Tokens(cluster.name(), KeyRing.open(cluster.secrets()))
            .mint(Identity.of("olga", Role.OPERATOR, Duration.ofHours(1)));
    try (var _ = start("n1");
        var _ = start("n2");
        UnpickClient client = Clients.builder(cluster, token).connect()) {
      Operator operator = client.operator(token);
      for (int plan = 1; plan <= 101; plan++) {
        var order = new Orders.Revoke(List.of(Orders.Target.of("bot" + plan)), "Wrong", false);
        operator.revoke(order).join();
        if (plan > 1) {
          operator.discard(plan, "Innocent").join();
        }
      }

      assertThat(exits(0, "status").at("/openRepairs/0/id").asLong()).isOne();
    }
  }

  private void holdUpARepair() throws IOException {
    try (var _ = start("n2")) {
      edit("cafe.menu", "price=90", "bot");
    }
    exits(3, "revoke", "bot", "--reason=Wrong");
    exits(0, "repair", "apply", "1", "--no-wait", "--no-limit");
  }

  private String edit(String table, String field, String principal) {
    return exits(0, "edit", table, ON_N1, field, "--insert", "--as=" + principal)
        .get("action")
        .asText();
  }
}

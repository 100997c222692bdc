package dev.unpick.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import dev.unpick.client.Operator;
import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.Orders;
import dev.unpick.model.api.AuditEntry;
import dev.unpick.node.auth.Role;
import dev.unpick.storage.file.Folders;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class RevokedOperatorTest {
  private static final String MOVE = "/v1/admin/groups/1/move";
  private static final String REASON = "{\"reason\":\"new rack\"}";
  private static final List<String> READS =
      List.of(
          "/v1/export/rows?service=shop&table=items",
          "/v1/export/history?service=shop",
          "/v1/cells/history?service=shop&table=items&key=tea",
          "/v1/principals",
          "/v1/repairs",
          "/v1/audit");

  @TempDir Path folder;

  @Test
  void aRevokedOperatorReadsAndOrdersNothingAndOthersOrdersAreOnRecord() throws Exception {
    try (var shop = new ShopCluster(folder, 1, "").start();
        UnpickClient client = shop.client()) {
      String leaver = shop.token("leaver", Role.OPERATOR);
      Operator admin = client.operator(shop.token("admin", Role.OPERATOR));
      for (String path : READS) {
        assertThat(shop.send(leaver, "GET", path, "").statusCode()).as(path).isEqualTo(200);
      }
      admin.noteToken(leaver, "on call").join();
      for (int attempt = 0; attempt < 2; attempt++) {
        assertThat(shop.send(leaver, "POST", MOVE, REASON, "Idempotency-Key", "k").statusCode())
            .isEqualTo(200);
      }

      var revoke = new Orders.Revoke(List.of(Orders.Target.of("leaver")), "left", false);
      long repair = admin.revoke(revoke).join().id();
      while (!admin.show(repair).join().notBlocked().isEmpty()) {
        Thread.onSpinWait();
      }

      for (String path : READS) {
        assertThat(shop.send(leaver, "GET", path, "").body()).as(path).contains("is revoked");
      }
      assertThat(shop.send(leaver, "GET", "/v1/repairs/" + repair, "").statusCode()).isEqualTo(403);
      assertThat(shop.send(leaver, "POST", MOVE, REASON).body()).contains("is revoked");
      assertThat(resume(shop, leaver, 1, "n1")).contains("is revoked");
      assertThat(admin.audit(Long.MAX_VALUE, 10).join())
          .extracting(AuditEntry::principal, AuditEntry::action, AuditEntry::reason)
          .containsExactly(tuple("leaver", "move", "new rack"), tuple("admin", "token", "on call"));
      assertThat(admin.audit(2, 10).join().getFirst().detail())
          .startsWith("leaver as operator")
          .doesNotContain(leaver);
    }
  }

  @Test
  void withNoLeaderAnywhereOnlyAFreshTokenResumesAndThatIsRecordedAfterwards() throws Exception {
    try (var shop = new ShopCluster(folder, 3, "").start();
        UnpickClient client = shop.client()) {
      shop.stop("n3");
      shop.stop("n2");
      String fresh = shop.token("admin", Role.OPERATOR);

      assertThat(resume(shop, madeAnHourEarlier(fresh, shop), 0, "n2\",\"n3"))
          .contains("made in the last 5 minutes");
      assertThat(resume(shop, fresh, 0, "n2\",\"n3")).contains("replicas");
      // The coordinator shows its books once every partition has given back what it keeps.
      for (int partition = 1; partition <= 3; partition++) {
        assertThat(resume(shop, fresh, partition, "n2\",\"n3")).contains("replicas");
      }

      List<AuditEntry> entries = List.of();
      while (entries.size() < 4) {
        entries = client.operator(fresh).audit(Long.MAX_VALUE, 10).join();
      }
      assertThat(entries)
          .extracting(AuditEntry::detail)
          .containsExactlyInAnyOrder(
              "coordinator without n2, n3",
              "shop/0 without n2, n3",
              "shop/1 without n2, n3",
              "sales/0 without n2, n3");
    }
  }

  @Test
  void aLoneSurvivorRefusesWhomItKnowsAsRevoked_andAnOrderOutlivesItsRestart() throws Exception {
    String layout = "services: [{name: shop}, {name: sales}]";
    try (var shop = new ShopCluster(folder, 3, "", layout).start();
        UnpickClient client = shop.client()) {
      String leaver = shop.token("leaver", Role.OPERATOR);
      String admin = shop.token("admin", Role.OPERATOR);
      Operator operator = client.operator(admin);
      var revoke = new Orders.Revoke(List.of(Orders.Target.of("leaver")), "left", false);
      long repair = operator.revoke(revoke).join().id();
      while (!operator.show(repair).join().notBlocked().isEmpty()) {
        Thread.onSpinWait();
      }
      List.of("n3", "n2", "n1").forEach(shop::stop);
      // Without its snapshots it has the revocation in its logs alone, as after a kill.
      for (int group = 0; group < 3; group++) {
        Folders.delete(
            shop.cluster.nodes().getFirst().data().resolve("group-" + group + "/raft/snapshots"));
      }
      shop.start("n1");
      while (shop.send(admin, "GET", "/v1/node", "").body().contains("starting")) {
        Thread.onSpinWait();
      }

      var refused =
          CompletableFuture.supplyAsync(
              () -> resume(shop, leaver, 1, "n2\",\"n3"), Thread::startVirtualThread);
      assertThat(resume(shop, admin, 2, "n3")).contains("n2 is not running");
      assertThat(refused.join()).contains("leaver is revoked");

      shop.stop("n1");
      for (String name : List.of("n1", "n2")) {
        shop.start(name);
      }
      List<AuditEntry> entries = List.of();
      for (long end = System.nanoTime() + 30_000_000_000L;
          entries.isEmpty() && System.nanoTime() - end < 0; ) {
        entries = operator.audit(Long.MAX_VALUE, 10).join();
      }
      assertThat(entries).extracting(AuditEntry::detail).containsExactly("sales/0 without n3");
    }
  }

  private static String resume(ShopCluster shop, String token, int group, String gone) {
    String body = "{\"gone\":[\"%s\"],\"reason\":\"fire\"}".formatted(gone);
    try {
      return shop.send(token, "POST", "/v1/admin/groups/" + group + "/resume", body).body();
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  private static String madeAnHourEarlier(String token, ShopCluster shop) throws Exception {
    var key = JWKSet.load(shop.cluster.secrets().resolve("keys.json").toFile()).getKeys().getLast();
    var claims = SignedJWT.parse(token).getPayload().toJSONObject();
    claims.computeIfPresent("iat", (_, seconds) -> (Long) seconds - 3600);
    var older =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.HS256).keyID(key.getKeyID()).build(),
            JWTClaimsSet.parse(claims));
    older.sign(new MACSigner(key.toOctetSequenceKey()));
    return older.serialize();
  }
}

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
import java.nio.file.Path;
import java.util.List;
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

      List<AuditEntry> entries = List.of();
      while (entries.isEmpty()) {
        entries = client.operator(fresh).audit(Long.MAX_VALUE, 10).join();
      }
      assertThat(entries)
          .extracting(AuditEntry::detail)
          .containsExactly("coordinator without n2, n3");
    }
  }

  private static String resume(ShopCluster shop, String token, int group, String gone)
      throws Exception {
    String body = "{\"gone\":[\"%s\"],\"reason\":\"fire\"}".formatted(gone);
    return shop.send(token, "POST", "/v1/admin/groups/" + group + "/resume", body).body();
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

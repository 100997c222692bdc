package dev.unpick.node.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import dev.unpick.client.RefusedException;
import dev.unpick.model.Cells;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Receipt;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SuppressWarnings("NullAway.Init")
class TokensTest {
  private static final Receipt RECEIPT =
      new Receipt(
          1, new RowRef(0, "k"), 9, 3, Cells.of(Value.Flag.TRUE, new Value.Text("x")), 0, false);

  private final Identity agent = Identity.of("pricing", Role.AGENT, Duration.ofHours(1));
  private final Instant now = Instant.now();
  @TempDir Path secrets;
  private KeyRing ring;
  private Tokens tokens;

  @BeforeEach
  void makeKeys() {
    ring = KeyRing.createIfMissing(secrets);
    tokens = new Tokens("shop", ring);
  }

  private void assertRefused(String token, String why) {
    assertThatThrownBy(() -> tokens.verify(token, now))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining(why);
  }

  @Test
  void itKnowsItsOwnExpiredTokensFromThoseOfANamesake() {
    String token = tokens.mint(agent.until(now.minusSeconds(60)));
    var namesake = new Tokens("shop", KeyRing.createIfMissing(secrets.resolve("other")));

    assertThat(tokens.hasSigned(token)).isTrue();
    assertThat(namesake.hasSigned(token)).isFalse();
  }

  private static Identity via(String delegator, Identity identity) {
    var caller = new Caller(identity.principal(), List.of(delegator));
    return new Identity(caller, identity.role(), identity.scope(), identity.expires());
  }

  @Test
  void carriesTheIdentityUntilItExpiresEvenWhenCached() {
    Identity minted = via("alice", agent.withScope(Scope.parse("orders:write *:read")));
    String token = tokens.mint(minted);

    assertThat(tokens.verify(token, now))
        .usingRecursiveComparison()
        .ignoringFields("expires")
        .isEqualTo(minted);
    assertThatThrownBy(() -> tokens.verify(token, minted.expires()))
        .hasMessageContaining("expired");
  }

  @Test
  void refusesWhatThisClusterDidNotSign() throws Exception {
    String[] own = tokens.mint(agent).split("\\.", -1);
    String operator = tokens.mint(Identity.of("root", Role.OPERATOR, Duration.ofHours(1)));

    assertRefused(own[0] + "." + operator.split("\\.", -1)[1] + "." + own[2], "wrong signature");
    assertRefused(
        new PlainJWT(SignedJWT.parse(operator).getJWTClaimsSet()).serialize(), "malformed");
    assertRefused(new Tokens("other", ring).mint(agent), "this cluster is shop");
    assertRefused(
        new Tokens("shop", KeyRing.createIfMissing(secrets.resolve("other"))).mint(agent),
        "another cluster's");
  }

  @Test
  void nobodyBecomesOneOfUnpicksOwnPrincipals() throws Exception {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Identity.of("$effects", Role.AGENT, Duration.ofHours(1)));
    assertThatIllegalArgumentException().isThrownBy(() -> via("$effects", agent));

    var claims =
        new JWTClaimsSet.Builder(SignedJWT.parse(tokens.mint(agent)).getJWTClaimsSet())
            .subject("$effects");
    var key = ring.keys().getFirst();
    var madeElsewhere =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.HS256).keyID(key.getKeyID()).build(),
            claims.build());
    madeElsewhere.sign(new MACSigner(key));
    assertRefused(madeElsewhere.serialize(), "must start with a letter or digit");
  }

  private String signed(String header, String claims) throws Exception {
    String keyed = header.formatted(ring.keys().getLast().getKeyID());
    var token =
        new JWSObject(
            JWSHeader.parse(Base64URL.encode(keyed.replace('\'', '"'))),
            new Payload(claims.replace('\'', '"')));
    token.sign(new MACSigner(ring.keys().getLast()));
    return token.serialize();
  }

  @Test
  void takesTheFormsThatOtherLibrariesWrite() throws Exception {
    String token =
        signed(
            "{'typ':'JWT', 'alg':'HS256', 'kid':'%s'}",
            "{ 'aud': ['web','shop'], 'sub': 'zo\\u00eb', 'exp': 4e9, 'nbf': 1.5, 'role': 'staff',"
                + " 'scope': null, 'other': {'sub': 'root'} }");

    assertThat(tokens.verify(token + "\n", now))
        .isEqualTo(
            new Identity(
                Caller.of("zoë"),
                Role.STAFF,
                Scope.EVERYTHING,
                Instant.ofEpochSecond(4_000_000_000L)));
  }

  @Test
  void refusesASignedTokenThatItDoesNotUnderstand() throws Exception {
    String header = "{'alg':'HS256','kid':'%s'}";
    String claims = "{'aud':'shop','sub':'a','exp':4000000000,'role':'agent'}";
    assertThat(tokens.verify(signed(header, claims), now).principal()).isEqualTo("a");

    assertRefused(signed("{'alg':'HS256','kid':'%s','crit':['x'],'x':1}", claims), "signature");
    assertRefused(signed(header, claims.replace("4000000000", "'never'")), "malformed");
    assertRefused(signed(header, claims.replace("}", ",'scope':['a:read']}")), "malformed");
    assertRefused(signed(header, claims + "}"), "malformed");
    assertRefused(signed(header, claims.replace("'exp'", "'iat'")), "needs the claims");
  }

  @Test
  void delegationOnlyNarrows() {
    Identity parent = agent.withScope(Scope.parse("orders:write billing:read"));
    Identity child = parent.delegate("helper", "grant:1", Scope.parse("orders:read"), Instant.MAX);

    assertThat(child.principal()).isEqualTo("pricing~helper");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Identity.of(child.principal(), Role.STAFF, Duration.ofHours(1)));
    assertThat(child.caller().via()).containsExactly("pricing", "grant:1");
    assertThat(child.expires()).isEqualTo(parent.expires());
    for (String wider : List.of("billing:write", "*:read", "stock:read")) {
      assertThatThrownBy(() -> parent.delegate("helper", "grant:2", Scope.parse(wider), now))
          .isInstanceOf(RefusedException.class);
    }
  }

  @Test
  void retiringEndsALeakedKey_alsoIfAnEarlierRotationWasLeftUnfinished() {
    String forged = new Tokens("shop", KeyRing.rotate(secrets)).mint(agent);
    KeyRing.rotate(secrets);
    tokens = new Tokens("shop", KeyRing.retireOlder(secrets));
    assertRefused(forged, "retired");
  }

  @Test
  void aNewSecretsFolderStaysOutOfGit() {
    KeyRing.createIfMissing(secrets.resolve("new"));
    assertThat(secrets.resolve("new/.gitignore")).hasContent("*");
    assertThat(secrets.resolve(".gitignore")).doesNotExist();
  }

  @Test
  void rotationKeepsOldTokensAndReceiptsUntilTheirKeyIsRetired() {
    var credentials = new Credentials("shop", secrets);
    String old = tokens.mint(agent);
    String receipt = credentials.receipts().sign(RECEIPT);
    String fresh = new Tokens("shop", KeyRing.rotate(secrets)).mint(agent);

    assertThat(credentials.authenticate(fresh, now).principal()).isEqualTo("pricing");
    assertThat(credentials.authenticate(old, now).principal()).isEqualTo("pricing");
    assertThat(new Receipts("shop", ring).verify(credentials.receipts().sign(RECEIPT)))
        .isEqualTo(RECEIPT);

    KeyRing.retireOlder(secrets);
    credentials.reload();
    assertThatThrownBy(() -> credentials.authenticate(old, now)).hasMessageContaining("retired");
    assertThatThrownBy(() -> credentials.receipts().verify(receipt))
        .hasMessageContaining("retired");
    assertThat(credentials.authenticate(fresh, now).principal()).isEqualTo("pricing");
  }

  @Test
  void aReceiptWithAnyBitChangedIsRefused() {
    var receipts = new Receipts("shop", ring);
    byte[] signed = Base64.getUrlDecoder().decode(receipts.sign(RECEIPT));

    for (int bit = 0; bit < signed.length * 8; bit++) {
      byte[] altered = signed.clone();
      altered[bit / 8] ^= (byte) (1 << (bit % 8));
      assertThatThrownBy(() -> receipts.verify(Base64.getUrlEncoder().encodeToString(altered)))
          .isInstanceOf(RefusedException.class);
    }
  }

  @Test
  void onlyTheOwnerReadsSecretsAndTheyAreMadeOnce() throws Exception {
    assertThat(KeyRing.createIfMissing(secrets)).isEqualTo(ring);
    for (String file : List.of("keys.json", "peers.secret")) {
      assertThat(Files.getPosixFilePermissions(secrets.resolve(file)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
  }

  @Test
  void aTokenIsRefusedUntilItsNotBeforeEvenWhenCached() throws Exception {
    SignedJWT plain = SignedJWT.parse(tokens.mint(agent));
    Instant start = Instant.ofEpochSecond(now.getEpochSecond() + 600);
    var later =
        new SignedJWT(
            plain.getHeader(),
            new JWTClaimsSet.Builder(plain.getJWTClaimsSet())
                .claim("nbf", start.getEpochSecond())
                .build());
    later.sign(new MACSigner(ring.keys().getLast()));

    assertRefused(later.serialize(), "not valid before " + start);
    assertThat(tokens.verify(later.serialize(), start).principal()).isEqualTo("pricing");
    assertRefused(later.serialize(), "not valid before " + start);
  }

  @Test
  void aNodeWhoseTimeIsBehindItsMachinesAcceptsNoExpiredToken() {
    String expired =
        tokens.mint(
            new Identity(agent.caller(), agent.role(), agent.scope(), now.minusSeconds(60)));
    var credentials = new Credentials("shop", secrets);
    Instant behind = now.minus(Duration.ofDays(2));

    assertThatThrownBy(() -> credentials.authenticate(expired, behind))
        .isInstanceOfSatisfying(
            RefusedException.class, e -> assertThat(e.problem().retryable()).isTrue());
    assertThatThrownBy(() -> credentials.authenticate(expired, now))
        .hasMessageStartingWith("The token expired");
    assertThat(credentials.authenticate(tokens.mint(agent), behind).principal())
        .isEqualTo("pricing");
  }

  @Test
  void aNodeThatMostOthersOutvoteJudgesNoTokenByItsOwnClock() {
    String expired =
        tokens.mint(
            new Identity(agent.caller(), agent.role(), agent.scope(), now.minusSeconds(60)));
    var credentials = new Credentials("shop", secrets);

    credentials.compareClocks(() -> now.plus(Duration.ofDays(400)));
    assertThatThrownBy(() -> credentials.authenticate(tokens.mint(agent), now))
        .hasMessageContaining("most nodes");
    credentials.compareClocks(() -> now.minus(Duration.ofDays(2)));
    assertThatThrownBy(() -> credentials.authenticate(expired, now))
        .isInstanceOfSatisfying(
            RefusedException.class, e -> assertThat(e.problem().retryable()).isTrue());
    assertThat(credentials.authenticate(tokens.mint(agent), now).principal()).isEqualTo("pricing");
  }
}

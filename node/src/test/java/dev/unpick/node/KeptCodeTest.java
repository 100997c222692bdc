package dev.unpick.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.node.auth.Role;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.ClusterFile;
import dev.unpick.node.config.Fingerprint;
import dev.unpick.node.services.KeptCode;
import dev.unpick.node.services.ServiceJar;
import dev.unpick.sdk.Declaration;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.ServiceProvider;
import dev.unpick.sdk.Table;
import dev.unpick.storage.file.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Real nodes keep each release, and pass it to a node that has lost its disk. */
@Timeout(180)
class KeptCodeTest {
  /** Its setting is a fee on cheap items, which changes version 1 in place. */
  public static final class Fees implements ServiceProvider {
    public record Quote(String id) {}

    @Override
    public List<Service> services(Map<String, String> settings) {
      long fee = Long.parseLong(settings.getOrDefault("fee", ""));
      Table items = Table.of("shop", "items");
      Field<Long> price = items.integer("price");
      Table quotes = Table.of("sales", "quotes");
      Field<Long> amount = quotes.integer("amount");
      Handler<Quote> quote =
          Handler.of(
              new Endpoint<>("sales", "quote", Quote.class, "id"),
              1,
              (context, input) -> {
                long plain = context.lookUp(items, "tea").get(price);
                context
                    .row(quotes, input.id())
                    .insert()
                    .set(amount, plain + (plain < 1000 ? fee : 0));
              });
      Service shop = Service.named("shop").tables(items).build();
      return settings.containsKey("shopOnly")
          ? List.of(shop)
          : List.of(shop, Service.named("sales").tables(quotes).handler(quote).build());
    }
  }

  /** Its settings name the key, and it has a class that loads only when the handler runs. */
  public static final class Payments implements ServiceProvider {
    public record Pay(String payer, String payee) {}

    public record Paid(String payer) {}

    @Override
    public List<Service> services(Map<String, String> settings) {
      var pay = new Endpoint<>("shop", "pay", Pay.class, settings.getOrDefault("key", ""));
      Handler<Pay> handler = Handler.answering(pay, 1, (_, in) -> answer(in));
      return List.of(
          Service.named("shop")
              .handler(settings.containsKey("internal") ? handler.internal() : handler)
              .build(),
          Service.named("sales").build());
    }

    private static Object answer(Pay in) {
      return new Paid(in.payer());
    }
  }

  @TempDir Path folder;

  @BeforeEach
  void buildTheClasses() throws IOException {
    build(folder, Fees.class);
  }

  static void build(Path folder, Class<?> provider) throws IOException {
    var types = new ArrayList<Class<?>>(List.of(KeptCodeTest.class, provider));
    types.addAll(List.of(provider.getDeclaredClasses()));
    for (Class<?> type : types) {
      String name = type.getName().replace('.', '/') + ".class";
      try (var in = type.getClassLoader().getResourceAsStream(name)) {
        save(folder, name, in.readAllBytes());
      }
    }
    save(
        folder,
        "META-INF/services/" + ServiceProvider.class.getName(),
        provider.getName().getBytes(UTF_8));
  }

  static void save(Path folder, String name, byte[] bytes) throws IOException {
    Path file = folder.resolve("classes").resolve(name);
    Files.createDirectories(file.getParent());
    Files.write(file, bytes);
  }

  private ShopCluster start(int fee) throws IOException {
    var shop =
        new ShopCluster(folder, 3, "jars: [{path: classes, settings: {fee: '" + fee + "'}}]");
    return shop.start(ServiceJar.loadAll(shop.cluster.jars()));
  }

  static String post(ShopCluster shop, String principal, String path, String body)
      throws Exception {
    String token = shop.token(principal, Role.OPERATOR);
    while (true) {
      var response =
          shop.send(
              token,
              "POST",
              "/v1/" + path,
              body.replace('\'', '"'),
              "Idempotency-Key",
              "k" + body.hashCode());
      if (response.statusCode() != 503) {
        assertThat(response.statusCode()).as(response.body()).isBetween(200, 202);
        return response.body();
      }
    }
  }

  static void quote(ShopCluster shop, String id) throws Exception {
    post(
        shop, "ann", "invoke", "{'service':'sales','handler':'quote','input':{'id':'" + id + "'}}");
  }

  static long amount(ShopCluster shop, String id) throws Exception {
    String row =
        post(shop, "ann", "get", "{'service':'sales','table':'quotes','key':'" + id + "'}");
    return Json.MAPPER.readTree(row).at("/fields/amount").asLong();
  }

  @Test
  void aRepairRunsTheCodeThatRanEachActionEvenOnNodesThatNeverDid() throws Exception {
    Cluster first;
    try (var shop = start(0)) {
      first = shop.cluster;
      post(
          shop,
          "ann",
          "insert",
          "{'service':'shop','table':'items','key':'tea','fields':{'price':400}}");
      post(
          shop,
          "bot",
          "set",
          "{'service':'shop','table':'items','key':'tea','fields':{'price':40000}}");
      quote(shop, "old");
    }
    first.nodes().subList(0, 2).forEach(node -> Folders.delete(node.data().resolve("code")));

    try (var shop = start(50)) {
      quote(shop, "new");
      post(
          shop,
          "olga",
          "revocations",
          "{'targets':[{'principal':'bot'}],'reason':'test','apply':true}");
      while (amount(shop, "old") == 40000 || amount(shop, "new") == 40000) {
        Thread.sleep(50);
      }

      assertThat(amount(shop, "old")).isEqualTo(400);
      assertThat(amount(shop, "new")).isEqualTo(450);
    }
  }

  @Test
  void aDamagedCopyIsSetAsideSoThatASoundOneCanCome() throws IOException {
    var jars = List.of(new Cluster.Jar(folder.resolve("classes"), Map.of("fee", "7")));
    long release = Fingerprint.of(jars);
    var kept = new KeptCode(folder.resolve("data"));
    kept.keep(release, jars);
    byte[] sound = Files.readAllBytes(kept.fileOf(release));
    byte[] damaged = sound.clone();
    damaged[damaged.length / 2] ^= 1;
    Files.write(kept.fileOf(release), damaged);

    assertThat(kept.load(release)).isNull();
    assertThat(kept.list()).isEmpty();

    kept.store(release, sound);
    assertThat(kept.load(release)).extracting(Service::name).containsExactly("shop", "sales");
  }

  @Test
  void aRottenNoteOfTheLastStartNamesNoRelease() throws IOException {
    var kept = new KeptCode(folder.resolve("data"));
    Path code = Files.createDirectories(folder.resolve("data/code"));
    Files.write(code.resolve("last-started"), new byte[] {'a', (byte) 0xb1, 'c'});

    assertThat(kept.lastStarted(1)).isEmpty();
  }

  @Test
  void aCopyThatTheDiskCouldNotUnpackIsTriedAgain() throws IOException {
    var jars = List.of(new Cluster.Jar(folder.resolve("classes"), Map.of("fee", "7")));
    long release = Fingerprint.of(jars);
    var kept = new KeptCode(folder.resolve("data"));
    kept.keep(release, jars);
    Path inTheWay = Files.createFile(kept.fileOf(release).resolveSibling("unpacked"));
    assertThat(kept.load(release)).isNull();

    Files.delete(inTheWay);
    StoredCluster.await("it loads", () -> kept.load(release) != null);
  }

  private ShopCluster startPayments(String key) throws IOException {
    build(folder, Payments.class);
    var shop = new ShopCluster(folder, 1, "jars: [{path: classes, settings: {key: " + key + "}}]");
    return shop.startFromJars();
  }

  @Test
  void aNodeRunsOnThoughItsJarIsOverwritten() throws Exception {
    try (var shop = startPayments("payer")) {
      save(folder, Payments.Paid.class.getName().replace('.', '/') + ".class", new byte[0]);

      assertThat(
              post(
                  shop,
                  "ann",
                  "invoke",
                  "{'service':'shop','handler':'pay','input':{'payer':'a','payee':'b'}}"))
          .contains("\"payer\":\"a\"");
    }
  }

  private List<Cluster.Jar> declaring(String forSales) throws IOException {
    String jars = "jars: [{path: classes, settings: {fee: '0'}}]";
    String layout = "replicas: 1\nservices: [{name: shop}, {name: sales, " + forSales + "}]";
    return new ShopCluster(folder, 1, jars, layout).cluster.jars();
  }

  @Test
  void whatTheClusterFileDeclaresIsPartOfTheReleaseAndOfItsCopy() throws Exception {
    var kept = new KeptCode(folder.resolve("data"));
    String wide = "writes: [quotes], calls: [shop]";
    var declared = new ArrayList<Declaration>();
    for (String entry :
        List.of("", wide, wide + ", handlers: {quote: {writes: [quotes.amount], calls: []}}")) {
      List<Cluster.Jar> jars = declaring(entry);
      kept.keep(Fingerprint.of(jars), jars);
      declared.add(kept.load(Fingerprint.of(jars)).getLast().handlers().getFirst().declaration());
    }

    assertThat(declared)
        .containsExactly(
            null,
            new Declaration(List.of("quotes"), List.of("shop")),
            new Declaration(List.of("quotes.amount"), List.of()));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          calls: []                                  | must declare both writes and calls
          handlers: {quote: {calls: []}}             | writes
          handlers: {quite: {writes: [], calls: []}} | name sales.quite, which no jar provides
          writes: [], calls: [shop.buy]              | name shop.buy, which no jar provides
          writes: [quotes.sum], calls: []            | sales.quotes has no field sum
          """)
  void aMistakenDeclarationIsRefused(String entry, String mistake) {
    assertThatThrownBy(() -> new Catalog().add(ServiceJar.loadAll(declaring(entry)).getLast(), 1))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(mistake);
  }

  @Test
  void aReleaseThatWouldSendARetryToAnotherPartitionIsRefused() throws Exception {
    startPayments("payer").close();

    assertThatThrownBy(() -> startPayments("payee").close())
        .hasMessageContaining("shop.pay had the key payer");
    startPayments("payer").close();
  }

  @Test
  void aHandlerIsInternalOnceItsReleaseIsActive_andARetryStillGetsItsAnswer() throws Exception {
    build(folder, Payments.class);
    String jars = "jars: [{path: classes, settings: {key: payer}}]";
    try (var shop = new ShopCluster(folder, 3, jars).startFromJars()) {
      Path file = shop.cluster.file();
      Files.writeString(file, Files.readString(file).replace("payer", "payer, internal: 'yes'"));
      List<Service> next = ServiceJar.loadAll(ClusterFile.read(file).jars());

      shop.restart("n1", next);
      assertThat(pay(shop, "early")).isEqualTo(200);

      shop.restart("n2", next);
      shop.restart("n3", next);
      int tries = 0;
      while (pay(shop, "late" + tries++) != 403) {
        Thread.sleep(50);
      }
      assertThat(pay(shop, "early")).isEqualTo(200);
    }
  }

  /** The status of the first answer that is final. */
  private static int pay(ShopCluster shop, String key) throws Exception {
    String token = shop.token("ann", Role.AGENT);
    String body = "{'service':'shop','handler':'pay','input':{'payer':'a','payee':'b'}}";
    int status;
    do {
      status =
          shop.send(token, "POST", "/v1/invoke", body.replace('\'', '"'), "Idempotency-Key", key)
              .statusCode();
    } while (status == 503);
    return status;
  }
}

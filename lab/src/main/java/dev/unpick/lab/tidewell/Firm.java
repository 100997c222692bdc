package dev.unpick.lab.tidewell;

import dev.unpick.examples.tidewell.Billing;
import dev.unpick.examples.tidewell.Carrier;
import dev.unpick.examples.tidewell.Inventory;
import dev.unpick.examples.tidewell.Orders;
import dev.unpick.examples.tidewell.Region;
import dev.unpick.examples.tidewell.Tariffs;
import dev.unpick.examples.tidewell.Tidewell;
import dev.unpick.lab.load.Schedule;
import dev.unpick.lab.load.Series;
import dev.unpick.lab.load.Skew;
import dev.unpick.lab.load.Span;
import dev.unpick.lab.load.Task;
import dev.unpick.model.Hashes;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The rows that Tidewell has before any scenario begins, and the people and agents who use them.
 */
public final class Firm {
  public static final String PRICING_AGENT = "pricing-agent";

  /** Ordinary traffic never uses this zone, so the damage does not grow with the history. */
  public static final String BAD_ZONE = "zone-0";

  static final int LINES_PER_ORDER = 6;

  private static final List<String> AGENTS = names("agent-", 40_000);
  private static final List<String> STAFF = names("staff-", 6_000);
  private static final List<String> ZONES = names("zone-", 500);
  private static final long TRADE_CREDIT_LIMIT = 1_000_000_00;
  private static final long AMPLE_STOCK = 1_000_000;

  private final List<Region> regions;
  private final Size size;
  private final long seed;

  /** How many rows of each kind. All but the products are divided among the regions. */
  public record Size(int accounts, int products, int standingOrders, int parcels) {
    public static final Size FULL = new Size(50_000, 4_000, 50_000, 200_000);
    public static final Size SMALL = new Size(2_000, 400, 2_000, 8_000);
  }

  /** A row's key, and the region that holds it. */
  record Located(Region region, String key) {}

  public Firm(int regions, Size size, long seed) {
    this.regions = Tidewell.regions(regions);
    this.size = size;
    this.seed = seed;
  }

  public static boolean isStaff(String principal) {
    return principal.startsWith("staff-");
  }

  /** Every principal that its traffic uses. */
  public static List<String> principals() {
    return Stream.of(AGENTS, STAFF, List.of(PRICING_AGENT)).flatMap(List::stream).toList();
  }

  public Size size() {
    return size;
  }

  public List<Region> regions() {
    return regions;
  }

  /** The same firm, with all of its rows in the first region. */
  public Firm inOneRegion() {
    return new Firm(1, size, seed);
  }

  /** Creates the rows. None of its tasks depends on another. */
  public Schedule setUp(Span span) {
    return Schedule.all(
        series("tariffs", ZONES.size(), span).each(this::tariff),
        series("accounts", size.accounts(), span).each(this::openAccount),
        series("products", (long) size.products() * regions.size(), span).each(this::stock),
        series("standing", size.standingOrders(), span).each(this::placeStandingOrder),
        series("parcels", size.parcels(), span).each(this::dropOff));
  }

  private Task tariff(long zone, SplittableRandom random) {
    Tariffs tariffs = regions.getFirst().tariffs();
    return Task.insert(
        staff(random),
        tariffs.table,
        ZONES.get((int) zone),
        Map.of(
            tariffs.base.name(), random.nextInt(250, 600),
            tariffs.perKilo.name(), random.nextInt(20, 90)));
  }

  private Task openAccount(long number, SplittableRandom random) {
    Located account = locate("trade-", number);
    return open(account.region(), account.key(), TRADE_CREDIT_LIMIT, random);
  }

  static Task open(Region region, String customer, long creditLimit, SplittableRandom random) {
    return Task.invoke(
        staff(random),
        region.billing().open,
        new Billing.Open(customer, customer + "@customers.example", creditLimit));
  }

  private Task stock(long number, SplittableRandom random) {
    String product = "sku-" + number / regions.size();
    return Task.invoke(
        staff(random),
        region(number).inventory().stock,
        new Inventory.Stock(product, "Article " + product, price(random), AMPLE_STOCK));
  }

  private Task placeStandingOrder(long number, SplittableRandom random) {
    Located order = locate("standing-", number);
    var place =
        new Orders.Place(
            order.key(),
            "trade-" + number % size.accounts(),
            address(random),
            zone(random),
            lines(random, LINES_PER_ORDER));
    return Task.invoke(agent(random), order.region().orders().place, place);
  }

  private Task dropOff(long number, SplittableRandom random) {
    Located parcel = locate("parcel-", number);
    return Task.invoke(
        agent(random),
        parcel.region().carrier().dropOff,
        new Carrier.DropOff(parcel.key(), "DO" + (100_000_000 + number)));
  }

  /** How many actions {@link #setUp} makes. Opening an account takes two. */
  public long setUpActions() {
    return 2L * size.accounts()
        + (long) size.products() * regions.size()
        + size.standingOrders()
        + size.parcels();
  }

  /** The pricing agent sets the bad zone's price for a kilo. */
  public Task spoilTariff(long pence) {
    return Task.readAndSet(PRICING_AGENT, regions.getFirst().tariffs().perKilo, BAD_ZONE, pence);
  }

  /** An agent writes a note on a standing order. Nothing reads it. */
  public Task strayNote(String agent, int number) {
    SplittableRandom random = random(agent, number);
    Located order = standingOrder(random);
    return Task.set(agent, order.region().orders().note, order.key(), note(random));
  }

  /** A seed of its own for each use. */
  long seed(String use) {
    return Hashes.of(seed, use);
  }

  /** The same random source whenever it is asked for the same item. */
  SplittableRandom random(String use, long item) {
    return new SplittableRandom(Hashes.of(seed(use), item));
  }

  Series series(String use, long count, Span span) {
    return Series.of(seed(use), count, span);
  }

  Region region(long number) {
    return regions.get((int) (number % regions.size()));
  }

  Located locate(String prefix, long number) {
    return new Located(region(number), prefix + number);
  }

  Located account(SplittableRandom random) {
    return locate("trade-", Skew.pick(random, size.accounts()));
  }

  Located standingOrder(SplittableRandom random) {
    return locate("standing-", Skew.pick(random, size.standingOrders()));
  }

  Located parcel(SplittableRandom random) {
    return locate("parcel-", Skew.pick(random, size.parcels()));
  }

  Located basket(SplittableRandom random) {
    return locate("basket-", Skew.pick(random, size.parcels()));
  }

  Located product(SplittableRandom random) {
    return new Located(
        region(random.nextInt(regions.size())), "sku-" + Skew.pick(random, size.products()));
  }

  List<Orders.Line> lines(SplittableRandom random, int count) {
    return Stream.generate(
            () -> new Orders.Line(product(random).key(), random.nextInt(1, 7), price(random)))
        .limit(count)
        .toList();
  }

  static BigDecimal price(SplittableRandom random) {
    return BigDecimal.valueOf(random.nextInt(100, 2000), 2);
  }

  static String zone(SplittableRandom random) {
    return ZONES.get(1 + Skew.pick(random, ZONES.size() - 1));
  }

  static int lineNumber(SplittableRandom random) {
    return 1 + random.nextInt(LINES_PER_ORDER);
  }

  static long grams(SplittableRandom random) {
    return random.nextInt(100, 20_000);
  }

  static String address(SplittableRandom random) {
    return random.nextInt(1, 300) + " Harbour Road";
  }

  static String note(SplittableRandom random) {
    return "Rang back, ticket " + random.nextInt(10_000);
  }

  static String depot(SplittableRandom random) {
    return "depot-" + random.nextInt(80);
  }

  public static String agent(SplittableRandom random) {
    return AGENTS.get(random.nextInt(AGENTS.size()));
  }

  static String staff(SplittableRandom random) {
    return STAFF.get(random.nextInt(STAFF.size()));
  }

  private static List<String> names(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(number -> prefix + number).toList();
  }
}

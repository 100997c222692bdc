package dev.unpick.lab.jars;

import dev.unpick.lab.jars.library.Seeds;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.ServiceProvider;
import dev.unpick.sdk.Table;
import java.math.BigDecimal;
import java.text.SimpleDateFormat;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.logging.Logger;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A till whose total comes about in the way that the setting "way" names. Each way has a class of
 * its own, so that a jar loads none of the others' state.
 */
public final class Tills implements ServiceProvider {
  public record Sale(String till, long count) {}

  static final String SURCHARGE_PROPERTY = "tills.surcharge";
  static final Table MENU = Table.of("shop", "menu");
  static final Field<Long> PRICE = MENU.integer("price");
  static final Table TILL = Table.of("shop", "till");
  static final Field<Long> TOTAL = TILL.integer("total");
  static final Table SLIP = Table.scannable("shop", "slip");
  static final Field<String> TEXT = SLIP.text("text");
  static final Table RATES = Table.of("tax", "rates");
  static final Field<Long> RATE = RATES.integer("rate");
  static final Endpoint<Sale> SELL = new Endpoint<>("shop", "sell", Sale.class, "till");

  private interface Way {
    long total(Context context, long count);
  }

  @Override
  public List<Service> services(Map<String, String> settings) {
    Way way = way(settings.getOrDefault("way", ""));
    return List.of(
        Service.named("shop")
            .tables(MENU, TILL, SLIP)
            .handler(
                Handler.of(
                    SELL,
                    1,
                    (context, sale) -> {
                      long total = way.total(context, sale.count());
                      context.row(TILL, sale.till()).insert().set(TOTAL, total);
                    }))
            .build());
  }

  private static long price(Context context) {
    return context.lookUp(MENU, "tea").get(PRICE);
  }

  private static Way way(String name) {
    return switch (name) {
      case "constants" -> Plain::total;
      case "cache" -> Cache::total;
      case "lazy" -> Lazy::total;
      case "timed" -> Timed::total;
      case "library" -> (context, count) -> Seeds.same(price(context) * count);
      case "serial" -> Timed::withSerial;
      case "counter" -> Counter::total;
      case "atomic" -> (_, _) -> Shared.NEXT.incrementAndGet();
      case "array" -> (_, _) -> ++Cell.NEXT[0];
      case "captured" -> captured(new AtomicLong());
      case "seeded" -> (_, _) -> Seeded.RANDOM.nextLong();
      case "reference" -> Referred::total;
      case "keptBeforeLookUp" -> KeptRead::beforeLookUp;
      case "referredClock" -> (_, _) -> Referred.seconds();
      case "constantClock" -> (_, _) -> Instant.now(Constant.CLOCK).getEpochSecond();
      case "calendars" -> (context, _) -> Calendars.lateness(context);
      case "zone" -> (context, count) -> price(context) * count + Zoned.hour();
      case "locale" -> (context, count) -> price(context) * count + Localised.decimalSign();
      case "queue" -> Queue::total;
      case "copied" -> (_, _) -> Referred.copiedDigits();
      case "keptRead" -> KeptRead::total;
      case "property" -> (context, count) -> price(context) * count + Property.surcharge();
      case "ordered" -> (_, _) -> digits(Set.of(4, 7, 1, 8, 3, 6, 2, 5), Map.of(2, 0, 9, 0, 1, 0));
      case "nested" -> (context, count) -> Deep.sum(context, count);
      case "tree" ->
          (context, count) -> count > 0 ? Deep.plant(context, count) : Deep.climb(context, 0);
      case "swallowed" -> (_, count) -> Deep.swallowed(count);
      case "pattern" -> (_, count) -> "a".repeat((int) count).matches("(a|bc)*") ? count : -1;
      case "scan" -> Deep::overLargeRows;
      case "huge" -> (_, _) -> new long[Integer.MAX_VALUE].length;
      default -> (_, _) -> Direct.read(name);
    };
  }

  private static long digits(Set<Integer> set, Map<Integer, Integer> map) {
    return Stream.concat(set.stream(), map.keySet().stream())
        .reduce(0L, (sum, digit) -> 10 * sum + digit, Long::sum);
  }

  private static Way captured(AtomicLong next) {
    return (_, _) -> next.incrementAndGet();
  }

  private static final class Plain {
    enum Size {
      CUP,
      POT
    }

    private static final Logger LOG = Logger.getLogger("tills");
    private static final Pattern DIGITS = Pattern.compile("\\d+");
    private static final Map<Size, List<BigDecimal>> RATES =
        Map.of(Size.CUP, List.of(BigDecimal.ONE), Size.POT, List.of());

    static long total(Context context, long count) {
      LOG.fine("A sale");
      Size size = DIGITS.matcher("" + count).matches() ? Size.CUP : Size.POT;
      LocalDate day = LocalDate.now(Clock.fixed(context.now(), ZoneOffset.UTC));
      return switch (size) {
        case CUP -> price(context) * count * RATES.getOrDefault(size, List.of()).size();
        case POT -> day.getYear();
      };
    }
  }

  private static final class Cache {
    private static final Map<Long, Long> PRODUCTS = new ConcurrentHashMap<>();

    static long total(Context context, long count) {
      long price = price(context);
      return PRODUCTS.computeIfAbsent(price << 32 | count, _ -> price * count);
    }
  }

  private static final class Lazy {
    private static long one;

    static long total(Context context, long count) {
      if (one == 0) {
        one = Long.parseLong("1");
      }
      return one * price(context) * count;
    }
  }

  private static final class Timed {
    private static final AtomicLong NANOS = new AtomicLong();

    static long total(Context context, long count) {
      long start = System.nanoTime();
      long total = price(context) * count;
      NANOS.addAndGet(System.nanoTime() - start);
      return total;
    }

    static long withSerial(Context context, long count) {
      return total(context, count) * context.serial("receipts", "one");
    }
  }

  private static final class Property {
    static long surcharge() {
      return Long.getLong(SURCHARGE_PROPERTY, 0);
    }
  }

  private static final class Counter {
    private static long next;

    static long total(Context context, long count) {
      return ++next;
    }
  }

  private static final class Shared {
    static final AtomicLong NEXT = new AtomicLong();
  }

  private static final class Cell {
    static final long[] NEXT = {0};
  }

  private static final class Seeded {
    static final Random RANDOM = new Random(1);
  }

  private static final class Constant {
    static final Clock CLOCK = Clock.offset(Clock.systemUTC(), Duration.ofHours(1));
  }

  @SuppressWarnings("JavaUtilDate")
  private static final class Calendars {
    static long lateness(Context context) {
      long now = context.now().toEpochMilli();
      Supplier<Calendar> referred = GregorianCalendar::new;
      return Stream.of(Calendar.getInstance(), new GregorianCalendar(), referred.get())
          .mapToLong(calendar -> calendar.getTimeInMillis() - now)
          .sum();
    }
  }

  private static final class Zoned {
    static long hour() {
      return Long.parseLong(new SimpleDateFormat("H", Locale.ROOT).format(0L));
    }
  }

  /** Like the hash of a record with an enum, this differs by process and no name gives it away. */
  private static final class Localised {
    static long decimalSign() {
      return String.format("%.1f", 0.5).charAt(1);
    }
  }

  private static final class Queue {
    static long total(Context context, long count) {
      context.row(SLIP, "front/2").insert();
      context.row(SLIP, "front/3").delete();
      var next = new HashSet<>(context.scan(SLIP, "front/1", "front0", 3));
      return price(context) * count * next.size();
    }
  }

  private static final class Referred {
    static long seconds() {
      return Stream.generate(Instant::now).findFirst().orElseThrow().getEpochSecond();
    }

    static long copiedDigits() {
      Function<List<Integer>, Set<Integer>> copy = Set::copyOf;
      return digits(copy.apply(List.of(4, 7, 1, 8, 3, 6, 2, 5)), Map.of());
    }

    static long total(Context context, long count) {
      return Stream.generate(UUID::randomUUID).findFirst().orElseThrow().getLeastSignificantBits();
    }
  }

  private static final class KeptRead {
    private static final Map<String, Long> PRICES = new HashMap<>();

    static long total(Context context, long count) {
      return PRICES.computeIfAbsent("tea", _ -> price(context)) * count;
    }

    static long beforeLookUp(Context context, long count) {
      long sold =
          PRICES.computeIfAbsent(
              "sold", _ -> context.row(TILL, context.key() + "/sold").find(TOTAL).orElse(0L));
      return sold + context.lookUp(RATES, "vat").find(RATE).orElse(count);
    }
  }

  private static final class Direct {
    static long read(String source) {
      try {
        return switch (source) {
          case "millis" -> System.currentTimeMillis();
          case "instant" -> Instant.now().getEpochSecond();
          case "date" -> LocalDate.now(ZoneOffset.UTC).getYear();
          case "coin" -> Math.random() < 2 ? 1 : 0;
          case "random" -> new Random().nextInt(1);
          case "local" -> ThreadLocalRandom.current().nextInt(1);
          default -> UUID.randomUUID().version();
        };
      } catch (RuntimeException _) {
        return 0;
      }
    }
  }

  private static final class Deep {
    /** Reads a new row at each level, so that the engine runs at the deepest point too. */
    static long sum(Context context, long levels) {
      return levels == 0
          ? 0
          : (context.row(TILL, context.key() + "/" + levels).exists() ? 0 : 1)
              + sum(context, levels - 1);
    }

    static long plant(Context context, long rows) {
      for (long row = 0; row < rows; row++) {
        context.row(TILL, context.key() + "/" + row).insert().set(TOTAL, 1000L);
      }
      return rows;
    }

    static long climb(Context context, long level) {
      Row row = context.row(TILL, context.key() + "/" + level);
      return row.exists() ? row.get(TOTAL) + climb(context, level + 1) : 0;
    }

    static long overLargeRows(Context context, long rounds) {
      long rows = 0;
      for (long round = 0; round < rounds; round++) {
        for (Row row : context.scan(SLIP, context.key() + "/", 100)) {
          rows += row.exists() ? 1 : 0;
        }
      }
      return rows;
    }

    /** The JDK catches each failure, so that no metered code sees those methods end. */
    static long swallowed(long count) {
      long failures = 0;
      for (long turn = 0; turn < count; turn++) {
        var result = CompletableFuture.completedFuture("x").thenApply(text -> parse(text));
        failures += result.isCompletedExceptionally() ? 1 : 0;
      }
      return failures;
    }

    private static long parse(String text) {
      return Long.parseLong(text);
    }
  }
}

package dev.unpick.node.drill;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.EditInput;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.view.EffectFilter;
import dev.unpick.model.view.Paging;
import dev.unpick.node.services.ServiceJar;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Table;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Rounds in which a bot spoils a {@link Shop}'s prices, trade goes on, and the bot is revoked. The
 * leaders change in the middle of the first repair.
 */
public final class Drill implements AutoCloseable {
  private static final int ORDERS = 300;
  private static final int LINES = 4;
  private static final int QUOTES = 3000;
  private static final int CUSTOMERS = 200;
  private static final int REQUESTS_PER_STEP = 50;
  private static final int STEPS_BEFORE_FAILOVER = 12;
  private static final int PAGE = 100;
  private static final BigDecimal RIGHT_PRICE = new BigDecimal("1.50");
  private static final BigDecimal WRONG_PRICE = new BigDecimal("45.00");
  private static final String CLERK = "clerk";

  private final Catalog catalog = new Catalog();
  private final Stage stage;
  private int round;
  private long requests;

  /**
   * Opens stores in a folder, which the caller deletes afterwards.
   *
   * @param afterStep run every few milliseconds, so that it can pause the drill or throw to end it
   */
  public Drill(Settings settings, Path folder, Runnable afterStep) {
    Shop.services().forEach(service -> catalog.add(ServiceJar.likeAJars(service), 1));
    stage = new Stage(catalog, settings, folder, afterStep);
  }

  /** Does some damage and repairs it. Returns the settled repair. */
  public RepairView round() {
    round++;
    String bot = "bot-" + round;
    long since = stage.now();
    trade(bot);
    stage.skip(Duration.ofHours(2));
    var author = new Control.Author("operator", "A drill", "");
    boolean atOnce = round % 3 != 0;
    var revocation = new Ruling.Revoke(bot, since, Long.MAX_VALUE);
    RepairView repair = order(new Control.Revoke(author, List.of(revocation), atOnce));
    long id = repair.id();
    if (round == 1) {
      IntStream.range(0, STEPS_BEFORE_FAILOVER).forEach(_ -> stage.step());
      stage.changeLeaders();
    }
    stage.runUntil(
        () -> {
          repeat(REQUESTS_PER_STEP / 5, this::quote);
          RepairView seen = order(new Control.Show(id));
          if (seen.state() == RepairView.State.PLANNED) {
            order(new Control.Apply(author, id, null));
          }
          return seen.settled();
        });
    var published = new Query.Repair(id, false);
    for (int partition = 1; partition <= catalog.partitionCount(); partition++) {
      Paging page = Paging.first(PAGE);
      stage.ask(partition, new Query.ListEffects(published, EffectFilter.PUBLISHED, page));
      stage.ask(partition, new Query.ListOutside(published, EffectFilter.PUBLISHED, page));
    }
    return order(new Control.Show(id));
  }

  @Override
  public void close() {
    stage.close();
  }

  private void trade(String bot) {
    edit(CLERK, EditInput.Kind.INSERT, Shop.ITEM, item(), Shop.LIST_PRICE, RIGHT_PRICE, List.of());
    edit(bot, EditInput.Kind.SET, Shop.ITEM, item(), Shop.LIST_PRICE, WRONG_PRICE, List.of());
    List<BigDecimal> prices = Collections.nCopies(LINES, RIGHT_PRICE);
    repeat(ORDERS, n -> invoke(Shop.PLACE, order(n), new Shop.Place(order(n), buyer(n), prices)));
    repeat(
        ORDERS * LINES,
        n -> {
          String line = order(n / LINES) + "/" + n % LINES;
          String editor = n % 7 == 0 ? CLERK : bot;
          edit(editor, EditInput.Kind.SET, Shop.LINE, line, Shop.PRICE, WRONG_PRICE, List.of());
        });
    repeat(ORDERS, n -> invoke(Shop.CHECK_OUT, order(n), new Shop.Order(order(n))));
    repeat(QUOTES, this::quote);
    repeat(ORDERS / 3, this::readAndNote);
    repeat(ORDERS / 3, n -> invoke(Shop.SHIP, order(n), new Shop.Order(order(n))));
    stage.finishCommands();
  }

  private void quote(int n) {
    boolean rents = n % 4 == 0;
    String key = rents ? buyer(n / 4) : "basket-" + requests % QUOTES;
    invoke(rents ? Shop.RENT : Shop.QUOTE, key, new Shop.Quote(key, item(), 1 + n % 3));
  }

  private void readAndNote(int n) {
    stage.submit(
        partition(Shop.SALES, order(n)),
        new Command.Get(Shop.ORDER.name(), order(n), List.of()),
        reply -> {
          List<Receipt> cited = List.of(((Reply.Read) reply).receipt());
          edit(CLERK, EditInput.Kind.SET, Shop.ORDER, order(n), Shop.NOTE, "fragile", cited);
        });
  }

  private void repeat(int times, IntConsumer request) {
    for (int n = 0; n < times; n++) {
      request.accept(n);
      if ((n + 1) % REQUESTS_PER_STEP == 0) {
        stage.step();
      }
    }
  }

  private <I extends Record> void invoke(Endpoint<I> endpoint, String key, I input) {
    stage.submit(
        partition(endpoint.service(), key),
        new Command.Invoke(
            Caller.of(CLERK), nextKey(), endpoint.name(), Json.write(input), List.of()),
        _ -> {});
  }

  private <T> void edit(
      String principal,
      EditInput.Kind kind,
      Table table,
      String key,
      Field<T> field,
      T value,
      List<Receipt> cited) {
    var edit =
        new EditInput(
            kind, table.name(), key, Json.MAPPER.valueToTree(Map.of(field.name(), value)), null);
    stage.submit(
        partition(table.service(), key),
        new Command.Edit(Caller.of(principal), nextKey(), edit, cited),
        _ -> {});
  }

  private RepairView order(Control command) {
    Reply reply = stage.ask(Catalog.COORDINATOR, command);
    if (reply instanceof Reply.Repairs(List<RepairView> repairs)) {
      return repairs.getFirst();
    }
    throw new IllegalStateException(command + " was answered with " + reply);
  }

  private int partition(String service, String key) {
    return catalog.serviceOrThrow(service).partitionOf(key);
  }

  private String nextKey() {
    return "request-" + ++requests;
  }

  private String item() {
    return "item-" + round;
  }

  private String order(int n) {
    return "order-" + round + "-" + n;
  }

  private String buyer(int n) {
    return "customer-" + round + "-" + n % CUSTOMERS;
  }
}

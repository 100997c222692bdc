package dev.unpick.node;

import static dev.unpick.client.UnpickClient.await;
import static dev.unpick.node.StoredDataWriter.Story.fields;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.unpick.client.Operator;
import dev.unpick.client.RefusedException;
import dev.unpick.client.Request;
import dev.unpick.client.Saved;
import dev.unpick.client.Session;
import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.Orders;
import dev.unpick.model.Json;
import dev.unpick.model.api.Problem;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.Page;
import dev.unpick.node.auth.Role;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Service;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query that answers null, or is rejected, has told its sender something too. */
@Timeout(180)
class EveryAnswerIsCitedTest {
  record Of(String item) {}

  private static final List<Service> SERVICES =
      List.of(
          Service.named("shop")
              .tables(Shop.ITEMS)
              .handler(
                  Handler.answering(
                          query("find"),
                          1,
                          (context, of) ->
                              context.row(Shop.ITEMS, of.item).find(Shop.PRICE).orElse(null))
                      .readOnly())
              .handler(
                  Handler.answering(
                          query("get"),
                          1,
                          (context, of) -> context.row(Shop.ITEMS, of.item).get(Shop.PRICE))
                      .readOnly())
              .handler(
                  Handler.of(
                          query("deny"),
                          1,
                          (context, of) -> {
                            throw new Rejection(
                                "It costs " + context.row(Shop.ITEMS, of.item).get(Shop.PRICE));
                          })
                      .readOnly())
              .build(),
          Shop.SERVICES.getLast());

  @ParameterizedTest
  @ValueSource(strings = {"find", "get"})
  void whatRestsOnItIsAskedAbout(String handler, @TempDir Path folder) throws Exception {
    try (var shop = new ShopCluster(folder, 1, "").start(SERVICES);
        UnpickClient client = shop.client()) {
      String admin = shop.token("admin", Role.OPERATOR);
      await(client.write(admin, Request.insert("shop", "items", "tea", fields("{\"price\":1}"))));
      await(client.write(shop.token("bot", Role.AGENT), Request.delete("shop", "items", "tea")));
      Session misled = client.session(shop.token("ann", Role.AGENT));
      Session sound = client.session(shop.token("bob", Role.AGENT));
      ask(misled, handler, "tea");
      ask(sound, handler, "jam");
      Saved wrong = quote(misled, "1");
      quote(sound, "2");

      Operator operator = client.operator(admin);
      long id =
          await(operator.revoke(new Orders.Revoke(List.of(Orders.Target.of("bot")), "r", true)))
              .id();
      StoredCluster.await("the repair", () -> await(operator.show(id)).settled());

      assertThat(Page.all(paging -> client.inspect().decisions(DecisionFilter.OPEN, paging)))
          .map(Decision::id)
          .containsExactly(wrong.action().toString());
      assertThatExceptionOfType(RefusedException.class)
          .isThrownBy(() -> quote(misled, "3"))
          .matches(it -> it.problem() == Problem.STALE_RECEIPT);
      quote(sound, "4");
      ask(misled, handler, "tea");
      quote(misled, "3");
    }
  }

  @Test
  void soIsWhatRestsOnARejectionsText(@TempDir Path folder) throws Exception {
    try (var shop = new ShopCluster(folder, 1, "").start(SERVICES);
        UnpickClient client = shop.client()) {
      String admin = shop.token("admin", Role.OPERATOR);
      await(client.write(admin, Request.insert("shop", "items", "tea", fields("{\"price\":1}"))));
      await(
          client.write(
              shop.token("bot", Role.AGENT),
              Request.set("shop", "items", "tea", fields("{\"price\":9}"))));
      Session misled = client.session(shop.token("ann", Role.AGENT));
      ask(misled, "deny", "tea");
      assertThat(misled.receipts()).hasSize(1);
      quote(misled, "1");

      Operator operator = client.operator(admin);
      long id =
          await(operator.revoke(new Orders.Revoke(List.of(Orders.Target.of("bot")), "r", true)))
              .id();
      StoredCluster.await("the repair", () -> await(operator.show(id)).settled());

      var asked = Page.all(paging -> client.inspect().decisions(DecisionFilter.OPEN, paging));
      assertThat(asked).hasSize(1);
      assertThat(Json.write(asked)).contains("It costs 1");
    }
  }

  @Test
  void aRejectionIsCitedWhileItsServiceIsDown(@TempDir Path folder) throws Exception {
    String apart =
        """
        replicas: 1
        coordinator: {nodes: [n1]}
        services: [{name: shop, nodes: [n2]}, {name: sales, nodes: [n1]}]
        """;
    try (var shop = new ShopCluster(folder, 2, "", apart).start(SERVICES);
        UnpickClient client = shop.client()) {
      Session session = client.session(shop.token("ann", Role.AGENT));
      ask(session, "get", "tea");
      quote(session, "k/1");
      session.forget();
      ask(session, "get", "tea");
      shop.stop("n2");

      assertThat(session.receipts()).hasSize(1);
      assertThat(quote(session, "k/2").action()).isNotNull();
    }
  }

  private static Endpoint<Of> query(String name) {
    return new Endpoint<>("shop", name, Of.class, "item");
  }

  private static void ask(Session session, String handler, String item) {
    var _ = session.write(Request.invoke(query(handler), new Of(item))).handle((_, _) -> "").join();
  }

  private static Saved quote(Session session, String key) {
    return await(session.write(Request.insert("sales", "quotes", key, fields("{}"))));
  }
}

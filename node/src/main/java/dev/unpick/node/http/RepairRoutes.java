package dev.unpick.node.http;

import dev.unpick.client.RefusedException;
import dev.unpick.client.wire.Orders;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Selector;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.auth.Permission;
import dev.unpick.node.replica.Groups;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The operator's orders to the coordinator. */
final class RepairRoutes {

  private static final int MAX_LISTED = 1000;

  private final Groups groups;
  private final PartitionTimes times;

  RepairRoutes(Catalog catalog, Groups groups) {
    this.groups = groups;
    times = new PartitionTimes(catalog, groups);
  }

  void mount(Routes routes) {
    routes.post("/v1/revocations", Permission.BLOCK, this::revoke);
    routes.post("/v1/reinstatements", Permission.OPERATE, this::reinstate);
    routes.post("/v1/unblocks", Permission.OPERATE, this::unblock);
    routes.post("/v1/repairs/:id/apply", Permission.OPERATE, this::apply);
    routes.post("/v1/repairs/:id/discard", Permission.OPERATE, this::discard);
    routes.post("/v1/repairs/:id/stop", Permission.OPERATE, this::stop);
    routes.get(
        "/v1/repairs/:id",
        Permission.INSPECT,
        exchange -> read(exchange, new Control.Show(exchange.pathNumber("id"))).getFirst());
    routes.get("/v1/repairs", Permission.INSPECT, this::list);
  }

  private RepairView revoke(Exchange exchange) {
    Orders.Revoke order = exchange.body(Orders.Revoke.class);
    if (Boolean.TRUE.equals(order.apply()) && !exchange.identity().may(Permission.OPERATE)) {
      throw new RefusedException(
          Problem.FORBIDDEN,
          "Nobody was blocked, since only an operator may apply. Revoke without apply");
    }
    Admission.checkLength("targets", order.targets().size(), Orders.MAX_NAMES);
    if (order.targets().isEmpty()) {
      throw new IllegalArgumentException("targets must name one principal or more");
    }
    List<Ruling.Revoke> revocations =
        order.targets().stream()
            .map(target -> ruling(Envelope.required("a target", target)))
            .toList();
    var command =
        new Control.Revoke(
            exchange.author(order.reason()), revocations, Boolean.TRUE.equals(order.apply()));
    return one(command.after(times.ask(command.patience())));
  }

  private static Ruling.Revoke ruling(Orders.Target target) {
    String name = Identity.checkedName(target.principal());
    long since = Orders.micros("since", target.since(), 0);
    long until = Orders.micros("until", target.until(), Long.MAX_VALUE);
    if (since >= until) {
      throw new IllegalArgumentException("since must be before until, for " + name);
    }
    var only = new Selector(target.service(), target.handler(), target.keyPrefix());
    return new Ruling.Revoke(name, since, until)
        .narrowedTo(only.equals(new Selector(null, null, null)) ? null : only);
  }

  private RepairView reinstate(Exchange exchange) {
    Orders.Reinstate order = exchange.body(Orders.Reinstate.class);
    return one(
        new Control.Reinstate(
            exchange.author(order.reason()),
            names(order.principal(), order.principals()),
            Boolean.TRUE.equals(order.apply())));
  }

  private RepairView unblock(Exchange exchange) {
    Orders.Unblock order = exchange.body(Orders.Unblock.class);
    return one(
        new Control.Unblock(
            exchange.author(order.reason()), names(order.principal(), order.principals())));
  }

  private static List<String> names(@Nullable String one, @Nullable List<String> more) {
    return Orders.oneOrMore("principal", one, more).stream().map(Identity::checkedName).toList();
  }

  private RepairView apply(Exchange exchange) {
    Orders.Apply order = exchange.body(Orders.Apply.class);
    if (order.outsideLimit() != null && order.outsideLimit() < 0) {
      throw new IllegalArgumentException("outsideLimit must be 0 or more");
    }
    return one(
        new Control.Apply(
            exchange.author(order.reason()),
            exchange.pathNumber("id"),
            order.outsideLimit(),
            order.ordersSeen(),
            order.draftSeen(),
            order.moneyLimit(),
            true));
  }

  private RepairView discard(Exchange exchange) {
    Orders.Discard order = exchange.body(Orders.Discard.class);
    return one(
        new Control.Discard(
            exchange.author(order.reason()), exchange.pathNumber("id"), order.ordersSeen()));
  }

  private RepairView stop(Exchange exchange) {
    String reason = exchange.body(Orders.Stop.class).reason();
    return one(new Control.Stop(exchange.author(reason), exchange.pathNumber("id")));
  }

  private Orders.Listing list(Exchange exchange) {
    long limit = exchange.queryNumber("limit", 50);
    if (limit < 1 || limit > MAX_LISTED) {
      throw new IllegalArgumentException("limit must be from 1 to " + MAX_LISTED);
    }
    return new Orders.Listing(
        read(
            exchange,
            new Control.ListRepairs(exchange.queryNumber("before", Long.MAX_VALUE), (int) limit)));
  }

  private RepairView one(Control command) {
    return repairsOrThrow(groups.execute(Catalog.COORDINATOR, List.of(command)).join().getFirst())
        .getFirst();
  }

  private List<RepairView> read(Exchange exchange, Control question) {
    return repairsOrThrow(
        Vouched.ask(groups, Catalog.COORDINATOR, exchange.identity(), question).join());
  }

  private static List<RepairView> repairsOrThrow(Reply reply) {
    if (reply instanceof Reply.Refused refusal) {
      throw new RefusedException(refusal);
    }
    return ((Reply.Repairs) reply).repairs();
  }
}

package dev.unpick.node.inspect;

import static dev.unpick.node.auth.Permission.DECIDE_OWN;
import static dev.unpick.node.auth.Permission.HISTORY;
import static dev.unpick.node.auth.Permission.INSPECT;
import static dev.unpick.node.auth.Permission.SIGN_IN;

import dev.unpick.client.wire.Erasures;
import dev.unpick.client.wire.FeedRequest;
import dev.unpick.client.wire.Orders;
import dev.unpick.core.inspect.Inspection;
import dev.unpick.core.inspect.Leaders;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.Catalog;
import dev.unpick.model.Deployment;
import dev.unpick.model.api.ErasureCommand;
import dev.unpick.model.view.AmendmentOrder;
import dev.unpick.model.view.CellName;
import dev.unpick.model.view.PatchOrder;
import dev.unpick.model.view.ReleaseOrder;
import dev.unpick.model.view.TimeRange;
import dev.unpick.node.auth.Credentials;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.auth.Permission;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.http.Routes;
import dev.unpick.node.replica.Groups;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Offers an {@link Inspection} over HTTP. */
public final class InspectRoutes {
  private final Routes routes;
  private final Catalog catalog;
  private final Groups groups;
  private final Credentials credentials;
  private final Silence silence = new Silence();

  private InspectRoutes(Routes routes, Catalog catalog, Groups groups, Credentials credentials) {
    this.credentials = credentials;
    this.routes = routes;
    this.catalog = catalog;
    this.groups = groups;
  }

  public static void mount(
      Routes routes,
      Catalog catalog,
      Groups groups,
      Credentials credentials,
      Supplier<Cluster> layout) {
    var inspect = new InspectRoutes(routes, catalog, groups, credentials);
    inspect.mountRepairs();
    inspect.mountDecisions();
    inspect.mountHistory();
    inspect.mountErasures(layout);
    ConsoleRoutes.mount(routes);
  }

  /**
   * The cluster as an identity may see its decisions. Its calls block. For anything but decisions,
   * the caller checks the permission.
   */
  public static Inspection inspection(
      Catalog catalog, Groups groups, Credentials credentials, Identity identity) {
    return inspection(
        catalog,
        credentials,
        identity,
        new PromptLeaders(groups, catalog.partitionCount(), identity));
  }

  private static Inspection inspection(
      Catalog catalog, Credentials credentials, Identity identity, Leaders leaders) {
    boolean seesAll = identity.may(INSPECT);
    return new Inspection(
        catalog,
        leaders,
        new Viewer(
            identity.caller(),
            !seesAll,
            seesAll ? null : reach(catalog, identity),
            identity.scope()::reads,
            credentials::seal));
  }

  /** A token decides only about what it could itself have sent. */
  private static List<String> reach(Catalog catalog, Identity identity) {
    var reach = new ArrayList<String>();
    for (Deployment service : catalog.services()) {
      if (identity.may(DECIDE_OWN, service.name())) {
        reach.add(service.name());
      } else {
        service.latestVersions().keySet().stream()
            .filter(handler -> identity.mayInvoke(service.name(), handler, false))
            .forEach(handler -> reach.add(service.name() + "." + handler));
      }
    }
    return reach;
  }

  private void mountRepairs() {
    get(
        "/v1/repairs/:id/summary",
        INSPECT,
        (cluster, in) ->
            Boolean.FALSE.equals(in.flag("examples"))
                ? cluster.counts(in.repair())
                : cluster.summary(in.repair()));
    get(
        "/v1/repairs/:id/effects",
        INSPECT,
        (cluster, in) -> cluster.effects(in.repair(), in.effects(), in.paging()));
    get(
        "/v1/repairs/:id/outside",
        INSPECT,
        (cluster, in) -> cluster.outside(in.repair(), in.effects(), in.paging()));
    get(
        "/v1/repairs/:id/decisions",
        INSPECT,
        (cluster, in) -> cluster.decided(in.repair(), in.paging()));
    get(
        "/v1/repairs/:id/outside/counts",
        INSPECT,
        (cluster, in) -> cluster.outsideCounts(in.repair()));
    get(
        "/v1/actions/:id/why",
        INSPECT,
        (cluster, in) -> cluster.why(in.action(), in.number("repair")));
    get("/v1/repairs/:id/cost", INSPECT, (cluster, in) -> cluster.cost(in.repair()));
    get("/v1/backlogs", INSPECT, (cluster, _) -> cluster.backlogs());
    get("/v1/actions/:id/sources", INSPECT, (cluster, in) -> cluster.sources(in.action()));
    get("/v1/cells/sources", INSPECT, (cluster, in) -> cluster.sources(in.cell()));
    get("/v1/cells/why", INSPECT, (cluster, in) -> cluster.why(in.cell(), in.number("repair")));
  }

  /** Every role sees decisions: operators and auditors all of them, and the others their own. */
  private void mountDecisions() {
    routes.get(
        "/v1/decisions/groups",
        SIGN_IN,
        forEveryRole((cluster, in) -> cluster.decisionGroups(in.decisions())));
    routes.get(
        "/v1/decisions",
        SIGN_IN,
        forEveryRole((cluster, in) -> cluster.decisions(in.decisions(), in.paging())));
    routes.post(
        "/v1/decisions", DECIDE_OWN, forEveryRole((cluster, in) -> cluster.decide(in.order())));
    get("/v1/questions", INSPECT, (cluster, _) -> cluster.questions());
    get(
        "/v1/questions/items",
        INSPECT,
        (cluster, in) -> cluster.questionItems(in.required("question"), in.paging()));
    routes.post(
        "/v1/questions/close",
        Permission.OPERATE,
        endpoint(
            (cluster, in) -> {
              Orders.CloseQuestion order = in.exchange().body(Orders.CloseQuestion.class);
              return cluster.closeQuestion(
                  order.question(), order.seen(), in.exchange().author(order.reason()));
            }));
    routes.post(
        "/v1/amendments",
        Permission.OPERATE,
        endpoint(
            (cluster, in) -> {
              AmendmentOrder order = in.exchange().body(AmendmentOrder.class);
              return cluster.amend(in.exchange().author(order.reason()), order);
            }));
    routes.post(
        "/v1/patches",
        Permission.OPERATE,
        endpoint(
            (cluster, in) -> {
              Orders.Patch order = in.exchange().body(Orders.Patch.class);
              return cluster.patch(
                  in.exchange().author(order.reason()),
                  new PatchOrder(
                      order.service(),
                      order.handler(),
                      order.from(),
                      order.to(),
                      new TimeRange(
                          Orders.micros("since", order.since(), 0),
                          Orders.micros("until", order.until(), Long.MAX_VALUE))));
            }));
    routes.post(
        "/v1/repairs/:id/release",
        Permission.OPERATE,
        endpoint(
            (cluster, in) -> {
              ReleaseOrder order = in.exchange().body(ReleaseOrder.class);
              return cluster.release(in.repair(), order, in.exchange().author(order.reason()));
            }));
    routes.post(
        "/v1/repairs/:id/reopen",
        Permission.OPERATE,
        endpoint((cluster, in) -> cluster.reopen(in.repair(), in.author())));
  }

  private void mountErasures(Supplier<Cluster> layout) {
    get(
        "/v1/erasures",
        INSPECT,
        (cluster, in) ->
            new Erasures.Listing(
                cluster.erasures(
                    Objects.requireNonNullElse(in.number("before"), Long.MAX_VALUE),
                    in.count("limit", 100))));
    routes.post(
        "/v1/erasures",
        Permission.OPERATE,
        endpoint(
            (cluster, in) -> {
              Erasures.Erase order = erasureOf(in);
              Cluster.BackupSpec backup = layout.get().backup();
              return cluster.erase(
                  new ErasureCommand.Erase(
                      in.exchange().author(order.reason()),
                      order.places(),
                      order.keys(),
                      backup == null ? 0 : TimeUnit.MICROSECONDS.convert(backup.keep())));
            }));
    routes.post(
        "/v1/erasures/check",
        Permission.OPERATE,
        endpoint(
            (cluster, in) -> {
              Erasures.Erase order = erasureOf(in);
              return cluster.checkErasure(order.places(), order.keys());
            }));
  }

  private static Erasures.Erase erasureOf(Parameters in) {
    Erasures.Erase order = in.exchange().body(Erasures.Erase.class);
    if (Stream.concat(order.places().stream(), order.keys().stream()).anyMatch(Objects::isNull)) {
      throw new IllegalArgumentException("places and keys must be texts, not null");
    }
    return order;
  }

  /** An action's record shows what it read in other services, so a scoped token cannot have it. */
  private void mountHistory() {
    getLarge(
        "/v1/cells/history",
        HISTORY,
        this::holderOfCell,
        (cluster, in) -> cluster.history(in.cell(), in.paging()));
    getLarge(
        "/v1/export/rows",
        HISTORY,
        in -> partitionsOf(in.service()),
        (cluster, in) -> cluster.exportRows(in.service(), in.required("table"), in.paging()));
    routes.post(
        "/v1/feed",
        HISTORY,
        large(
            in -> {
              String service = in.exchange().body(FeedRequest.class).service();
              in.exchange().identity().require(HISTORY, service);
              return partitionsOf(service);
            },
            (cluster, in) -> {
              FeedRequest request = in.exchange().body(FeedRequest.class);
              return cluster.feed(request.service(), request.cursor());
            }));
    getLarge(
        "/v1/export/history",
        INSPECT,
        in -> partitionsOf(in.service()),
        (cluster, in) -> cluster.exportHistory(in.service(), in.range(), in.paging()));
    getLarge(
        "/v1/actions/:id",
        INSPECT,
        in -> List.of(in.action().partition()),
        (cluster, in) -> cluster.action(in.action()));
    get(
        "/v1/declarations",
        INSPECT,
        (cluster, in) ->
            cluster.outputs(in.optional("service"), in.range(), in.optional("cursor")));
    get(
        "/v1/principals",
        INSPECT,
        (cluster, in) ->
            cluster.principals(
                Objects.requireNonNullElse(in.optional("contains"), ""), in.range()));
    get(
        "/v1/principals/standing",
        INSPECT,
        (cluster, in) -> cluster.standing(in.required("principal")));
    get(
        "/v1/principals/activity",
        INSPECT,
        (cluster, in) ->
            cluster.activity(in.required("principal"), in.range(), in.count("buckets", 60)));
    getLarge(
        "/v1/principals/requests",
        INSPECT,
        _ -> IntStream.rangeClosed(1, catalog.partitionCount()).boxed().toList(),
        (cluster, in) -> cluster.requests(in.required("principal"), in.range(), in.paging()));
  }

  private void get(
      String path, Permission permission, BiFunction<Inspection, Parameters, Object> answer) {
    routes.get(path, permission, endpoint(answer));
  }

  private void getLarge(
      String path,
      Permission permission,
      Function<Parameters, List<Integer>> needs,
      BiFunction<Inspection, Parameters, Object> answer) {
    routes.get(path, permission, large(needs, answer));
  }

  /** It takes its turn once it knows which of the groups that it needs are down. */
  private Routes.Endpoint large(
      Function<Parameters, List<Integer>> needs,
      BiFunction<Inspection, Parameters, Object> answer) {
    return exchange -> {
      var in = new Parameters(exchange);
      Identity identity = exchange.identity();
      var prompt = new PromptLeaders(groups, catalog.partitionCount(), identity);
      Leaders leaders = routes.awaitGroup(() -> silence.checked(prompt, needs.apply(in)));
      Inspection cluster = inspection(catalog, credentials, identity, leaders);
      return routes.large(_ -> answer.apply(cluster, in)).answer(exchange);
    };
  }

  /** None for an unknown service, which its endpoint refuses. */
  private List<Integer> partitionsOf(String service) {
    return catalog.find(service).stream()
        .flatMap(
            it ->
                IntStream.range(it.firstPartition(), it.firstPartition() + it.partitions()).boxed())
        .toList();
  }

  private List<Integer> holderOfCell(Parameters in) {
    CellName cell = in.cell();
    return catalog.find(cell.service()).map(it -> it.partitionOf(cell.key())).stream().toList();
  }

  /** Agents are many, and all wait while one partition that they reach is down. */
  private Routes.Endpoint forEveryRole(BiFunction<Inspection, Parameters, Object> answer) {
    return endpoint(
        (cluster, in) ->
            in.exchange().identity().may(INSPECT)
                ? answer.apply(cluster, in)
                : routes.awaitGroup(() -> answer.apply(cluster, in)));
  }

  private Routes.Endpoint endpoint(BiFunction<Inspection, Parameters, Object> answer) {
    return exchange ->
        answer.apply(
            inspection(catalog, groups, credentials, exchange.identity()),
            new Parameters(exchange));
  }
}

package dev.unpick.node.mcp;

import static dev.unpick.node.mcp.Arguments.oneOf;
import static dev.unpick.node.mcp.Arguments.texts;
import static dev.unpick.node.mcp.Arguments.typed;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.client.RefusedException;
import dev.unpick.client.wire.Op;
import dev.unpick.client.wire.Schema;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.Paging;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.auth.Permission;
import dev.unpick.node.http.DataRoutes;
import dev.unpick.node.http.Routes;
import dev.unpick.node.http.Schemas;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The tools of a cluster. Each runs the same code as its HTTP endpoint. */
final class Tools {
  static final String INSTRUCTIONS =
      "Each write is recorded with all that you have read, so that it is looked at again if that"
          + " data turns out to be wrong. If an error is retryable, call again with the same"
          + " idempotencyKey. After a stale receipt, read again and reconsider. A write that got"
          + " no result, or unavailable, may have been saved even if its repeat is refused: read"
          + " before you send it under a new key.";

  private static final int DECISIONS_PER_PAGE = 20;

  private final Routes routes;
  private final DataRoutes data;
  private final Citing citing;
  private final Function<Identity, Inspector> inspectors;

  record Listing(@JsonUnwrapped Page<Decision> page, @Nullable List<String> doNotRelyOn) {}

  Tools(Routes routes, DataRoutes data, Citing citing, Function<Identity, Inspector> inspectors) {
    this.routes = routes;
    this.data = data;
    this.citing = citing;
    this.inspectors = inspectors;
  }

  List<Tool> offer(Catalog catalog) {
    var tools = new ArrayList<Tool>();
    for (Schema.Service service : catalog.services().stream().map(Schemas::describe).toList()) {
      if (!service.tables().isEmpty()) {
        tools.add(get(service));
      }
      List<Schema.Table> open = service.tables().stream().filter(it -> !it.handlersOnly()).toList();
      if (!open.isEmpty()) {
        tools.add(edit(new Schema.Service(service.name(), service.partitions(), open, List.of())));
      }
      service.handlers().forEach(handler -> tools.add(call(service.name(), handler)));
    }
    tools.add(listDecisions());
    tools.add(decide());
    return tools;
  }

  private Tool get(Schema.Service service) {
    return new Tool(
        service.name() + "-get",
        "Reads a row of %s, with a receipt. Its fields are null if it does not exist. %s"
            .formatted(service.name(), tables(service)),
        row(service)
            .optional(
                "select", texts("The fields that you need. Your writes then depend only on those."))
            .schema(),
        true,
        identity -> identity.may(Permission.READ, service.name()),
        (agent, given) -> run(agent, Op.GET, service.name(), given));
  }

  /** Whole-row saves are left out: a model that retypes a row changes more than it means to. */
  private Tool edit(Schema.Service service) {
    Arguments arguments =
        row(service)
            .required(
                "op",
                oneOf(
                    List.of("set", "insert", "upsert", "delete"),
                    "set changes a row that exists. upsert also creates it if it does not."))
            .optional(
                "fields",
                typed("object", "The values to write, by field. Name only those that change."))
            .optional("clear", texts("For set and upsert: fields to make absent."));
    return new Tool(
        service.name() + "-edit",
        "Changes, creates or removes a row of %s directly. Prefer a handler where one fits. %s"
            .formatted(service.name(), tables(service)),
        writing(arguments),
        false,
        identity -> identity.may(Permission.WRITE, service.name()),
        (agent, given) ->
            run(agent, Op.parse(given.path("op").asText()), service.name(), given.without("op")));
  }

  private Tool call(String service, Schema.Handler handler) {
    Arguments arguments = new Arguments().required("input", handler.input());
    return new Tool(
        service + "-call-" + handler.name(),
        "Runs the handler %s of %s. %s"
            .formatted(handler.name(), service, handler.description())
            .strip(),
        handler.readOnly() ? arguments.schema() : writing(arguments),
        handler.readOnly(),
        identity -> identity.mayInvoke(service, handler.name(), handler.readOnly()),
        (agent, given) -> run(agent, Op.INVOKE, service, given.put("handler", handler.name())));
  }

  private String run(Agent agent, Op op, String service, ObjectNode request) {
    return routes.awaitGroup(
        () ->
            data.execute(
                agent.identity(),
                op,
                Json.write(request.put("service", service)),
                (group, command) -> citing.execute(agent, group, command)));
  }

  private Tool listDecisions() {
    return new Tool(
        "decisions_list",
        "Lists your own actions that await a decision, since something that they were based on has"
            + " been repaired. Each shows what you saw, what is right, and your options.",
        new Arguments()
            .optional("cursor", typed("string", "The next of an earlier page."))
            .optional(
                "staleCode",
                typed(
                    "string",
                    "From a stale-receipt refusal, once you have stopped relying on the reads that"
                        + " it names."))
            .schema(),
        true,
        identity -> identity.may(Permission.DECIDE_OWN),
        (agent, given) ->
            routes.awaitGroup(
                () ->
                    decisionsOf(
                        agent,
                        given.path("cursor").textValue(),
                        given.path("staleCode").asText())));
  }

  private String decisionsOf(Agent agent, @Nullable String cursor, String staleCode) {
    List<String> wrong = List.of();
    try {
      wrong = citing.listedDecisions(agent, staleCode);
    } catch (RefusedException _) {
      // In an outage it still gets its list. Its stale reads stay cited, and its next write says
      // so.
    }
    var own = new DecisionFilter(null, null, agent.identity().principal());
    var page =
        inspectors.apply(agent.identity()).decisions(own, new Paging(cursor, DECISIONS_PER_PAGE));
    return Json.write(new Listing(page, wrong.isEmpty() ? null : wrong));
  }

  private Tool decide() {
    Arguments arguments =
        new Arguments()
            .required("id", typed("string", "From decisions_list."))
            .required(
                "seen",
                typed(
                    "string",
                    "From the same item. The answer is refused if the facts have changed since."))
            .required(
                "choice",
                oneOf(List.of("keep", "undo", "replace", "rerun"), "One of the item's options."))
            .required("reason", typed("string", "Why. It goes on record."))
            .optional(
                "input",
                typed("object", "For replace: the members of the action's input to change."))
            .keyed();
    return new Tool(
        "decisions_answer",
        "Keeps, undoes, replaces or reruns one action that awaits a decision.",
        arguments.schema(),
        false,
        identity -> identity.may(Permission.DECIDE_OWN),
        (agent, given) -> {
          Identity identity = agent.identity();
          identity.require(Permission.DECIDE_OWN);
          given.putArray("ids").add(given.remove("id"));
          DecisionOrder order = Json.read(Json.write(given), DecisionOrder.class);
          return Json.write(routes.awaitGroup(() -> inspectors.apply(identity).decide(order)));
        });
  }

  private static Arguments row(Schema.Service service) {
    return new Arguments()
        .required(
            "table",
            oneOf(service.tables().stream().map(Schema.Table::name).toList(), "The table."))
        .required("key", typed("string", "The row's key."));
  }

  private static ObjectNode writing(Arguments arguments) {
    return arguments
        .optional(
            "receipts",
            texts("Only for reads that were made elsewhere, and that this write is based on."))
        .keyed()
        .schema();
  }

  private static String tables(Schema.Service service) {
    return service.tables().stream()
        .map(
            table ->
                table.name()
                    + table.fields().stream()
                        .map(field -> field.name() + ": " + field.type())
                        .collect(joining(", ", " (", ")")))
        .collect(joining("; ", "Tables: ", "."));
  }
}

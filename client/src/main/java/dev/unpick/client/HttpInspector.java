package dev.unpick.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.client.wire.FeedRequest;
import dev.unpick.client.wire.Orders;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.Question;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.ActionRecord;
import dev.unpick.model.view.Activity;
import dev.unpick.model.view.AffectedAction;
import dev.unpick.model.view.Backlogs;
import dev.unpick.model.view.CellName;
import dev.unpick.model.view.Decided;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.DecisionRecord;
import dev.unpick.model.view.EffectFilter;
import dev.unpick.model.view.FeedPage;
import dev.unpick.model.view.HandlerOutputs;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.OutsideCount;
import dev.unpick.model.view.OutsideEffect;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.Paging;
import dev.unpick.model.view.PrincipalShare;
import dev.unpick.model.view.QuestionItem;
import dev.unpick.model.view.ReleaseOrder;
import dev.unpick.model.view.RepairCost;
import dev.unpick.model.view.RepairSummary;
import dev.unpick.model.view.Sources;
import dev.unpick.model.view.TimeRange;
import dev.unpick.model.view.Version;
import dev.unpick.model.view.Why;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Asks a node's inspection routes. */
public final class HttpInspector implements Inspector {
  private final Exchange exchange;

  /** One request to any node, with the client's credentials and retries. */
  @FunctionalInterface
  public interface Exchange {
    /** Returns the JSON body of a successful answer, and throws for any other. */
    String send(String method, String pathAndQuery, @Nullable String body);
  }

  public HttpInspector(Exchange exchange) {
    this.exchange = exchange;
  }

  @Override
  public RepairSummary summary(long repair) {
    return new Get("repairs/" + repair + "/summary").as(RepairSummary.class);
  }

  @Override
  public Page<AffectedAction> effects(long repair, EffectFilter filter, Paging paging) {
    return new Get("repairs/" + repair + "/effects")
        .with(filter)
        .page(paging, AffectedAction.class);
  }

  @Override
  public Page<OutsideEffect> outside(long repair, EffectFilter filter, Paging paging) {
    return new Get("repairs/" + repair + "/outside").with(filter).page(paging, OutsideEffect.class);
  }

  @Override
  public Page<DecisionRecord> decided(long repair, Paging paging) {
    return new Get("repairs/" + repair + "/decisions").page(paging, DecisionRecord.class);
  }

  @Override
  public List<OutsideCount> outsideCounts(long repair) {
    return List.of(new Get("repairs/" + repair + "/outside/counts").as(OutsideCount[].class));
  }

  @Override
  public List<DecisionGroup> decisionGroups(DecisionFilter filter) {
    return List.of(new Get("decisions/groups").with(filter).as(DecisionGroup[].class));
  }

  @Override
  public Page<Decision> decisions(DecisionFilter filter, Paging paging) {
    return new Get("decisions").with(filter).page(paging, Decision.class);
  }

  @Override
  public Decided decide(DecisionOrder order) {
    var keyed =
        order.idempotencyKey() == null ? order.withKey(UUID.randomUUID().toString()) : order;
    return Json.readAnswer(
        exchange.send("POST", "/v1/decisions", Json.write(keyed)), Decided.class);
  }

  @Override
  public Decided reopen(long repair, String reason) {
    String body = Json.write(Map.of("reason", reason));
    return Json.readAnswer(
        exchange.send("POST", "/v1/repairs/" + repair + "/reopen", body), Decided.class);
  }

  @Override
  public RepairCost cost(long repair) {
    return new Get("repairs/" + repair + "/cost").as(RepairCost.class);
  }

  @Override
  public RepairView release(long repair, ReleaseOrder order) {
    return Json.readAnswer(
        exchange.send("POST", "/v1/repairs/" + repair + "/release", Json.write(order)),
        RepairView.class);
  }

  @Override
  public List<Question> questions() {
    return List.of(new Get("questions").as(Question[].class));
  }

  @Override
  public Page<QuestionItem> questionItems(String question, Paging paging) {
    return new Get("questions/items").with("question", question).page(paging, QuestionItem.class);
  }

  @Override
  public RepairView closeQuestion(String question, @Nullable Long seen, String reason) {
    String body = Json.write(new Orders.CloseQuestion(question, reason, seen));
    return Json.readAnswer(exchange.send("POST", "/v1/questions/close", body), RepairView.class);
  }

  @Override
  public Why why(ActionId action, @Nullable Long repair) {
    return new Get("actions/" + action + "/why").with("repair", repair).as(Why.class);
  }

  @Override
  public Why why(CellName cell, @Nullable Long repair) {
    return new Get("cells/why").with(cell).with("repair", repair).as(Why.class);
  }

  @Override
  public Sources sources(ActionId action) {
    return new Get("actions/" + action + "/sources").as(Sources.class);
  }

  @Override
  public Sources sources(CellName cell) {
    return new Get("cells/sources").with(cell).as(Sources.class);
  }

  @Override
  public Page<Version> history(CellName cell, Paging paging) {
    return new Get("cells/history").with(cell).page(paging, Version.class);
  }

  @Override
  public ActionRecord action(ActionId action) {
    return new Get("actions/" + action).as(ActionRecord.class);
  }

  @Override
  public List<PrincipalShare> principals(String nameContains, TimeRange range) {
    return List.of(
        new Get("principals")
            .with("contains", nameContains)
            .with(range)
            .as(PrincipalShare[].class));
  }

  @Override
  public Activity activity(String principal, TimeRange range, int buckets) {
    return new Get("principals/activity")
        .with("principal", principal)
        .with("buckets", buckets)
        .with(range)
        .as(Activity.class);
  }

  @Override
  public Page<ActionRecord> requests(String principal, TimeRange range, Paging paging) {
    return new Get("principals/requests")
        .with("principal", principal)
        .with(range)
        .page(paging, ActionRecord.class);
  }

  @Override
  public Page<Query.KeyedRow> exportRows(String service, String table, Paging paging) {
    return new Get("export/rows")
        .with("service", service)
        .with("table", table)
        .page(paging, Query.KeyedRow.class);
  }

  @Override
  public Page<HandlerOutputs> outputs(
      @Nullable String service, TimeRange range, @Nullable String cursor) {
    return new Get("declarations")
        .with("service", service)
        .with(range)
        .with("cursor", cursor)
        .page(HandlerOutputs.class);
  }

  @Override
  public Backlogs backlogs() {
    return new Get("backlogs").as(Backlogs.class);
  }

  @Override
  public FeedPage feed(String service, @Nullable String cursor) {
    String body = Json.write(new FeedRequest(service, cursor));
    return Json.readAnswer(exchange.send("POST", "/v1/feed", body), FeedPage.class);
  }

  @Override
  public Page<ActionRecord> exportHistory(String service, TimeRange range, Paging paging) {
    return new Get("export/history")
        .with("service", service)
        .with(range)
        .page(paging, ActionRecord.class);
  }

  private final class Get {
    private final StringJoiner target;

    Get(String path) {
      target = new StringJoiner("&", "/v1/" + path + "?", "").setEmptyValue("/v1/" + path);
    }

    Get with(String name, @Nullable Object value) {
      if (value != null) {
        if (!StandardCharsets.UTF_8.newEncoder().canEncode(value.toString())) {
          // It would arrive as "?", which can name another row.
          throw new IllegalArgumentException(
              "A URL cannot carry the half of a surrogate pair in " + name);
        }
        target.add(name + "=" + URLEncoder.encode(value.toString(), StandardCharsets.UTF_8));
      }
      return this;
    }

    /** A record's components are the route's parameters. */
    Get with(Record parameters) {
      JsonNode members = Json.MAPPER.valueToTree(parameters);
      members.properties().forEach(member -> with(member.getKey(), member.getValue().asText()));
      return this;
    }

    <T> T as(Class<T> type) {
      return Json.readAnswer(exchange.send("GET", target.toString(), null), type);
    }

    <T> Page<T> page(Paging paging, Class<T> item) {
      return with(paging).page(item);
    }

    <T> Page<T> page(Class<T> item) {
      String body = exchange.send("GET", target.toString(), null);
      try {
        return Json.answerMapper()
            .readValue(
                body, Json.MAPPER.getTypeFactory().constructParametricType(Page.class, item));
      } catch (JsonProcessingException e) {
        throw new UncheckedIOException("The node's answer is not a page", e);
      }
    }
  }
}

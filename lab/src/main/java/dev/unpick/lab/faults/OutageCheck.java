package dev.unpick.lab.faults;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.client.RefusedException;
import dev.unpick.lab.bench.Figures;
import dev.unpick.lab.bench.Testbed;
import dev.unpick.lab.load.Span;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.EffectFilter;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.TimeRange;
import dev.unpick.node.config.GroupSpec;
import dev.unpick.node.config.NodeSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;

/** What must go on working while one whole service is down, and nothing else is. */
final class OutageCheck {
  private static final Duration AIMING = Duration.ofSeconds(5);
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** Two seconds, on a machine that keeps up. See journal/listings-in-an-outage.md. */
  private static final int TICKS_PER_LISTING = 20;

  /** The proxies reset connections, and a query that is lost so is slow. */
  private static final int MOST_LATE = 2;

  private static final Duration TICK = Duration.ofMillis(100);

  /** A quote reads only a tariff. The couriers declare nothing, and so could call for one. */
  private static final Set<String> REACH_QUOTES = Set.of("orders", "carrier", Couriers.NAME);

  private final Testbed bed;
  private final NodeApi api;
  private final Board board;
  private final Logbook logbook;
  private final LongAdder quotes = new LongAdder();

  OutageCheck(Testbed bed, NodeApi api, Board board, Logbook logbook) {
    this.bed = bed;
    this.api = api;
    this.board = board;
    this.logbook = logbook;
  }

  /** Until it has seen quotes published, it takes a service whose outage can show that. */
  String choose(List<String> services, RandomGenerator random) {
    boolean any = quotes.sum() > 0;
    return Loops.pick(
        services.stream().filter(it -> any || !REACH_QUOTES.contains(it)).toList(), random);
  }

  void run(String service, List<GroupSpec> down) {
    checkListing(down);
    var late = new AtomicInteger();
    if (!Loops.await(() -> listsInTime(down, late), PATIENCE) || late.get() > MOST_LATE) {
      logbook.violation(Violation.HELD_UP_BY_OUTAGES, "Listings wait too long for " + service);
    }
    Loops.await(() -> publishing().isPresent(), AIMING);
    if (!REACH_QUOTES.contains(service)) {
      publishing().ifPresent(repair -> checkQuotes(service, repair));
    }
  }

  void report(Figures figures) {
    figures.put("quotes_right_in_outages", quotes.sum());
  }

  private void checkListing(List<GroupSpec> down) {
    long start = Span.nowMicros();
    var named = new ArrayList<String>();
    try {
      bed.inspector(named::addAll).principals("", TimeRange.ALL);
    } catch (RefusedException refusal) {
      logbook.note("A listing was refused: " + refusal.refusal());
    }
    String seen = "After %s s a listing lacked %s".formatted(Span.since(start).seconds(), named);
    if (named.containsAll(down.stream().map(GroupSpec::name).toList())) {
      logbook.note(seen);
    } else {
      logbook.violation(Violation.HELD_UP_BY_OUTAGES, seen);
    }
  }

  private boolean listsInTime(List<GroupSpec> down, AtomicInteger late) {
    NodeSpec node = bed.cluster().groups().get(Catalog.COORDINATOR).replicas().getFirst();
    var listing =
        CompletableFuture.supplyAsync(
            () -> api.get(node, "/v1/principals", bed.operatorToken(), PATIENCE),
            Thread::startVirtualThread);
    int ticks = 0;
    for (; ticks < TICKS_PER_LISTING && !listing.isDone(); ticks++) {
      tick(node, down);
    }
    late.addAndGet(listing.isDone() ? 0 : 1);
    JsonNode missing = listing.getNow(NodeApi.Answer.NONE).body().at("/partial/missing");
    logbook.note("After %d ticks a listing lacked %s".formatted(ticks, missing));
    List<String> named = missing.valueStream().map(JsonNode::asText).toList();
    return down.stream().map(GroupSpec::name).allMatch(named::contains);
  }

  /** It lasts until every running partition has answered a query, so load stretches it too. */
  private void tick(NodeSpec node, List<GroupSpec> down) {
    var queries = new Loops();
    for (GroupSpec group : bed.cluster().groups()) {
      if (group.number() != Catalog.COORDINATOR && !down.contains(group)) {
        queries.once(
            () -> api.get(node, "/v1/actions/" + group.number() + "-1", bed.operatorToken()));
      }
    }
    Loops.sleep(TICK);
    queries.stop();
  }

  /** A repair that does lost ones again waits for every partition. */
  private Optional<RepairView> publishing() {
    List<RepairView> applying =
        board.open().stream().filter(it -> it.state() == RepairView.State.APPLYING).toList();
    return applying.size() == 1
            && !applying.getFirst().orders().getFirst().principal().startsWith("$")
        ? Optional.of(applying.getFirst())
        : Optional.empty();
  }

  private void checkQuotes(String service, RepairView repair) {
    try {
      if (Loops.await(() -> hasPublishedItsQuotes(repair), PATIENCE)) {
        quotes.add(quotesOf(repair, false).size());
      } else {
        logbook.violation(
            Violation.HELD_UP_BY_OUTAGES,
            "Repair %s has not published its quotes, which %s cannot reach"
                .formatted(repair.id(), service));
      }
    } catch (RefusedException refusal) {
      logbook.note("A listing was refused: " + refusal.refusal());
    }
  }

  /** It waits a moment after it looks, so that a draft which has yet to begin does not pass. */
  private boolean hasPublishedItsQuotes(RepairView repair) {
    Set<ActionId> published = quotesOf(repair, false);
    Loops.sleep(Duration.ofSeconds(2));
    return published.containsAll(quotesOf(repair, true));
  }

  /** Those from before its order. */
  private Set<ActionId> quotesOf(RepairView repair, boolean withDrafts) {
    var filter = new EffectFilter("orders", "quote", null, withDrafts, false);
    var ids = new HashSet<ActionId>();
    Page.forEach(
        paging -> bed.inspector().effects(repair.id(), filter, paging),
        quote -> {
          if (quote.action().atMicros() < repair.createdMicros()) {
            ids.add(quote.action().id());
          }
        });
    return ids;
  }
}

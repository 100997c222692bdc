package dev.unpick.testkit;

import dev.unpick.core.Settings;
import dev.unpick.core.inspect.Inspection;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.ErasureCommand;
import dev.unpick.model.api.Question;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Status;
import dev.unpick.model.store.Archive;
import dev.unpick.model.view.Amendment;
import dev.unpick.model.view.AmendmentOrder;
import dev.unpick.model.view.Erasure;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.PatchOrder;
import dev.unpick.model.view.QuestionItem;
import dev.unpick.model.view.ReleaseOrder;
import dev.unpick.model.view.TimeRange;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Services on the real engine, inside a plain unit test.
 *
 * {@snippet :
 * var unpick = TestCluster.of(shop);
 * unpick.as("pricer").set(PRICE, "tea", 1L);
 * unpick.as("ann").call(ORDER, new Order("17", "tea"));
 * unpick.revoke("pricer");
 * assertEquals(400L, unpick.get(TOTAL, "17"));
 * }
 *
 * <p>Each step returns once all that follows from it has happened: calls, effects and repairs. It
 * fails if a handler was found not to be deterministic. For faults and races, use {@link #cluster}.
 */
public final class TestCluster {
  private static final int DEFAULT_PARTITIONS = 2;
  private static final int PAGE = 100;
  private static final Duration POLL = Duration.ofMillis(20);
  private static final long STRIDE_MICROS = TimeUnit.HOURS.toMicros(6);

  private final Determinism determinism = new Determinism();
  private final MemoryCluster cluster;
  private boolean settles = true;
  private int orders;

  private TestCluster(Catalog catalog, Settings settings) {
    cluster = MemoryCluster.start(determinism.watch(catalog), settings);
  }

  private TestCluster(MemoryCluster running) {
    cluster = running;
  }

  /** Takes a running cluster over from its listeners. Its handlers' runs are not compared. */
  public static TestCluster of(MemoryCluster running) {
    running.dropListeners();
    return new TestCluster(running);
  }

  /** Starts services with two partitions each, so that keys do not all share one. */
  public static TestCluster of(Service... services) {
    return of(catalogOf(services), Settings.defaults("test"));
  }

  public static TestCluster of(Catalog catalog, Settings settings) {
    return new TestCluster(catalog, settings);
  }

  private static Catalog catalogOf(Service... services) {
    var catalog = new Catalog();
    Arrays.stream(services).forEach(service -> catalog.add(service, DEFAULT_PARTITIONS));
    return catalog;
  }

  public MemoryCluster cluster() {
    return cluster;
  }

  /** The outside world: what it was sent, and how it answers. */
  public FakeReceivers receivers() {
    return cluster.receivers();
  }

  /** With false, a write returns when it is answered, while its calls are still on their way. */
  public void settleAfterEachWrite(boolean settle) {
    settles = settle;
  }

  /** Acts as a principal, through the principals and grants that delegated to it. */
  public Actor as(String principal, String... via) {
    return new Actor(this, new Caller(principal, List.of(via)));
  }

  /** The field's value, or null if it or its row is missing. */
  public <T> @Nullable T get(Field<T> field, String key) {
    return as("test").read(field, key);
  }

  public boolean exists(Table table, String key) {
    return as("test").readRow(table, key).fields() != null;
  }

  public Instant now() {
    return Instant.EPOCH.plus(cluster.timeline().now(), ChronoUnit.MICROS);
  }

  /** Lets time pass. */
  public void advance(Duration duration) {
    cluster.timeline().jump(duration);
    settle();
  }

  /** Runs until calls and effects have stopped flowing. */
  public void settle() {
    cluster.settle();
    determinism.check();
  }

  /** Restarts every partition with new versions of the same services. */
  public void deploy(Service... services) {
    var catalog = new Catalog().withFingerprint(cluster.catalog().fingerprint() + 1);
    for (Service service : services) {
      int partitions =
          cluster
              .catalog()
              .find(service.name())
              .map(d -> d.partitions())
              .orElse(DEFAULT_PARTITIONS);
      catalog.add(service, partitions);
    }
    cluster.deploy(determinism.watch(catalog));
    cluster.groups().forEach(Group::restart);
    settle();
  }

  /** Revokes all that these principals ever did, and repairs it. */
  public RepairView revoke(String... principals) {
    return finish(order(always(principals, true)));
  }

  /** Revokes what a principal did with {@code since <= time < until}, and repairs it. */
  public RepairView revoke(String principal, Instant since, Instant until) {
    var range =
        new Ruling.Revoke(
            principal,
            ChronoUnit.MICROS.between(Instant.EPOCH, since),
            ChronoUnit.MICROS.between(Instant.EPOCH, until));
    return finish(order(new Control.Revoke(author(), List.of(range), true)));
  }

  /** Revokes and applies, but returns at once. See {@link #finish}. */
  public RepairView startRevoking(String... principals) {
    return order(always(principals, true));
  }

  /** Blocks these principals and drafts their repair, without changing any value. */
  public RepairView plan(String... principals) {
    RepairView plan = order(always(principals, false));
    return await(plan, RepairView.State.PLANNED);
  }

  public RepairView apply(RepairView plan) {
    return finish(order(new Control.Apply(author(), plan.id(), null)));
  }

  public RepairView discard(RepairView plan) {
    RepairView discarded = order(new Control.Discard(author(), plan.id()));
    settle();
    return discarded;
  }

  /** Stops an approved repair, and runs until whatever it had published is taken back. */
  public RepairView stop(RepairView repair) {
    if (order(new Control.Stop(author(), repair.id())).state() == RepairView.State.STOPPING) {
      await(repair, RepairView.State.STOPPED);
    }
    settle();
    return show(repair);
  }

  public RepairView reinstate(String principal) {
    return finish(order(new Control.Reinstate(author(), principal, true)));
  }

  /** Lets a principal work again, and leaves its revoked work undone. */
  public RepairView unblock(String principal) {
    return finish(order(new Control.Unblock(author(), principal)));
  }

  /** Undoes actions or changes their input, in one repair. */
  public RepairView amend(Amendment... amendments) {
    Control.Author author = author();
    var order = new AmendmentOrder(List.of(amendments), author.reason(), null, null);
    return apply(cluster.inspector(Viewer.operator(author.principal())).amend(author, order));
  }

  /** Replays all that one version of a handler did with the one that is deployed. */
  public RepairView patch(Endpoint<?> handler, int from, int to) {
    var order = new PatchOrder(handler.service(), handler.name(), from, to, TimeRange.ALL);
    return apply(asOperator().patch(author(), order));
  }

  /** Applies verdicts, such as {@link Decision#keep}, in a follow-up repair. */
  public RepairView decide(Ruling.Verdict... verdicts) {
    return finish(order(new Control.Decide(author(), null, List.of(verdicts))));
  }

  /** Erases keys in some services, and runs until their rows are deleted. */
  public Erasure erase(List<String> places, String... keys) {
    long id = startErasing(places, keys).id();
    Instant deadline = now().plus(MemoryCluster.PATIENCE);
    while (erasure(id).state() == Erasure.State.ERASING && now().isBefore(deadline)) {
      cluster.timeline().runFor(POLL);
    }
    settle();
    return erasure(id);
  }

  public Erasure startErasing(List<String> places, String... keys) {
    return asOperator().erase(new ErasureCommand.Erase(author(), places, List.of(keys), 0));
  }

  public Erasure erasure(long id) {
    return asOperator().erasures(id + 1, 1).getFirst();
  }

  /** Lets time pass in steps, so that history expires as it would. */
  public void advanceTo(long micros) {
    for (Timeline timeline = cluster.timeline(); timeline.now() < micros; ) {
      advance(Duration.of(Math.min(micros - timeline.now(), STRIDE_MICROS), ChronoUnit.MICROS));
      timeline.runFor(Duration.ofSeconds(3));
      // It has neither files to rewrite nor a backup.
      asOperator()
          .witnessErasures(
              cleared ->
                  new ErasureCommand.Witness(
                      cleared, Long.MAX_VALUE, List.of(), timeline.now(), Long.MAX_VALUE, 0));
    }
  }

  /** Where a text is still stored. It finds what handlers have copied from an erased key. */
  public List<String> placesOf(String text) {
    var places = new ArrayList<String>();
    for (Group group : cluster.groups()) {
      String name = cluster.catalog().groupName(group.number());
      StoredText.find(group, text).forEach(place -> places.add(name + ": " + place));
    }
    return places;
  }

  /** Lets the outside effects of all repairs leave, though open decisions could change them. */
  public void release() {
    for (RepairView repair : repairs()) {
      if (repair.order() > 0) {
        asOperator().release(repair.id(), new ReleaseOrder("a test", null, false));
      }
    }
    settle();
  }

  /** A new author for {@link #order}, whose key makes it a new order. */
  public Control.Author author() {
    return new Control.Author("operator", "a test", "order-" + ++orders);
  }

  /** Sends any command to the coordinator, and returns the repair as it then stands. */
  public RepairView order(Control command) {
    var placed = new ArrayList<Control>();
    if (command instanceof Control.Revoke revoke && revoke.cuts() == null) {
      cluster.place(revoke, placed::add);
      cluster.timeline().runUntil(() -> !placed.isEmpty(), MemoryCluster.PATIENCE);
    } else {
      placed.add(command);
    }
    return expect(cluster.call(cluster.coordinator(), placed.getFirst()), Reply.Repairs.class)
        .repairs()
        .getFirst();
  }

  public RepairView show(RepairView repair) {
    return order(new Control.Show(repair.id(), true));
  }

  /** Every repair so far, automatic follow-ups included, oldest first. */
  public List<RepairView> repairs() {
    var all = new ArrayList<RepairView>();
    List<RepairView> page;
    do {
      var next = new Control.ListRepairs(all.isEmpty() ? Long.MAX_VALUE : all.getLast().id(), PAGE);
      page = expect(cluster.call(cluster.coordinator(), next), Reply.Repairs.class).repairs();
      page.forEach(repair -> all.add(show(repair)));
    } while (!page.isEmpty());
    return all.reversed();
  }

  /** Runs until a repair is done and its compensations have stopped flowing. */
  public RepairView finish(RepairView repair) {
    await(repair, RepairView.State.DONE);
    settle();
    return show(repair);
  }

  /** Runs until a repair is in a state. */
  public RepairView await(RepairView repair, RepairView.State state) {
    Instant deadline = now().plus(MemoryCluster.PATIENCE);
    RepairView view = show(repair);
    while (view.state() != state) {
      if (now().isAfter(deadline)) {
        throw new AssertionError("The repair never became " + state + ": " + view);
      }
      cluster.timeline().runFor(POLL);
      view = show(repair);
    }
    determinism.check();
    return view;
  }

  /** The actions that applied repairs have left for a person, oldest first in each partition. */
  public List<Decision> decisions() {
    var decisions = new ArrayList<Decision>();
    for (Group partition : cluster.partitions()) {
      for (Revised revised : new Archive(partition.store()).revisedOrFailed()) {
        Doubt doubt = revised.standing().doubt();
        if (doubt != null && !doubt.kept()) {
          Action action = revised.action();
          var id = new ActionId(partition.number(), action.position());
          decisions.add(new Decision(id, action.handler(), action.key(), doubt));
        }
      }
    }
    return decisions;
  }

  /** The repairs' open questions, oldest repair first. */
  public List<Question> questions() {
    return asOperator().questions();
  }

  /** A question's whole list, the likely items first. */
  public List<QuestionItem> listed(Question question) {
    return Page.all(paging -> asOperator().questionItems(question.id(), paging));
  }

  /** Closes a question, and returns its repair. */
  public RepairView close(Question question) {
    RepairView repair = asOperator().closeQuestion(question.id(), question.count(), author());
    settle();
    return show(repair);
  }

  private Inspection asOperator() {
    return cluster.inspector(Viewer.operator("operator"));
  }

  /** What the latest repair to touch an action made of it. Empty if none has. */
  public Optional<Status> status(ActionId action) {
    return Optional.ofNullable(revised().get(action)).map(Revised::latest).map(Revision::status);
  }

  /** Every action that a repair has touched or created. */
  public Map<ActionId, Revised> revised() {
    var all = new LinkedHashMap<ActionId, Revised>();
    for (Group partition : cluster.partitions()) {
      new Archive(partition.store())
          .forEachRevised(
              revised -> {
                if (!revised.revisions().isEmpty()) {
                  all.put(new ActionId(partition.number(), revised.action().position()), revised);
                }
              });
    }
    return all;
  }

  <T extends Reply> T send(String service, String key, Command command, Class<T> expected) {
    Reply reply = cluster.call(cluster.partitionOf(service, key), command);
    if (settles && command instanceof Command.Write) {
      cluster.settle();
    }
    determinism.check();
    return expect(reply, expected);
  }

  private static <T extends Reply> T expect(Reply reply, Class<T> expected) {
    if (reply instanceof Reply.Refused refusal) {
      throw new RefusedException(refusal);
    }
    return expected.cast(reply);
  }

  /** It covers what slips in anyway, so no partition need be asked first. */
  private Control.Revoke always(String[] principals, boolean apply) {
    List<Ruling.Revoke> all =
        Arrays.stream(principals)
            .map(principal -> new Ruling.Revoke(principal, 0, Long.MAX_VALUE))
            .toList();
    return new Control.Revoke(author(), all, apply).after(Map.of());
  }
}

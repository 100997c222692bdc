package dev.unpick.core.outbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.core.link.Outputs;
import dev.unpick.core.review.Review;
import dev.unpick.core.state.Staging;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.Deployment;
import dev.unpick.model.Json;
import dev.unpick.model.Position;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Claimed;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.Holdings;
import dev.unpick.model.api.OutboxCommand;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Releases;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** An outbox on its own, with the test as its partition, its repairs and its receivers. */
final class Rig implements OutboxHost {
  record Note(String text) {}

  record Booked(long parcel, String reference, String tracking) {}

  static final Endpoint<Booked> BOOKED = new Endpoint<>("shop", "booked", Booked.class, "parcel");
  static final Endpoint<Note> POST = new Endpoint<>("ledger", "post", Note.class, "text");

  /** A correction reads "old>new,old>null". */
  static final EffectKind<Note> MAIL =
      kind("mail")
          .correctedBy(
              changes ->
                  new Note(
                      changes.stream()
                          .map(
                              c ->
                                  c.sent().text()
                                      + ">"
                                      + (c.right() == null ? null : c.right().text()))
                          .collect(Collectors.joining(","))));

  static final EffectKind<Note> LABEL =
      kind("label")
          .voidable()
          .deduplicatedFor(Duration.ofMinutes(20))
          .searchable()
          .onResult(BOOKED);
  static final EffectKind<Note> CHARGE =
      kind("charge").reversedBy(Rig::opposite).deduplicatedFor(Duration.ofMinutes(20));
  static final EffectKind<Note> POSTING =
      EffectKind.into(POST, "posting").reversedBy(Rig::opposite).sentEvenIfLate();
  static final EffectKind<Note> FAX = kind("fax").searchable();
  static final EffectKind<Note> SMS = sms();

  final MemoryStore store = new MemoryStore();
  final Set<Position> underRepair = new HashSet<>();
  final List<Ruling.Verdict> verdicts = new ArrayList<>();
  final List<String> resultInputs = new ArrayList<>();
  final List<Origin.Result> resultsToRun = new ArrayList<>();
  Catalog catalog = catalog(MAIL, LABEL, CHARGE, POSTING, FAX, SMS);
  long now = 1_900_000_000_000_000L;
  long repair;
  long memory = Long.MAX_VALUE;
  Outbox outbox;

  private final Map<EffectId, Action> actions = new HashMap<>();
  private final List<Attempt> dispatched = new ArrayList<>();
  private final List<Position> resultPositions = new ArrayList<>();
  private Releases releases = Releases.NONE.plus(new Releases.Activation(0, 0, 1, Map.of()));
  private Staging staging;
  private long term;
  private long tenure;
  private Outbox.LostTime lostTime = Outbox.LostTime.NONE;

  Rig() {
    restart();
  }

  /** A kind's methods change it, so a test that wants it otherwise takes its own. */
  static EffectKind<Note> sms() {
    return kind("sms").limitedTo(2).voidable();
  }

  private static EffectKind<Note> kind(String name) {
    return EffectKind.through(name, name, Note.class);
  }

  private static Note opposite(Note note) {
    if (note.text().equals("poison")) {
      throw new IllegalStateException("no opposite");
    }
    return new Note("-" + note.text());
  }

  static Catalog catalog(EffectKind<?>... kinds) {
    return catalog(2, kinds);
  }

  static Catalog catalog(int ledgers, EffectKind<?>... kinds) {
    var shop = Service.named("shop");
    Arrays.stream(kinds).forEach(shop::effect);
    return new Catalog()
        .add(shop.build(), 1)
        .add(Service.named("ledger").handler(Handler.of(POST, 1, (_, _) -> {})).build(), ledgers);
  }

  static Run.Effect effect(EffectKind<Note> kind, String reference, String text) {
    return new Run.Effect("it", kind.name(), reference, Json.write(new Note(text)));
  }

  static String text(String payload) {
    return Json.read(payload, Note.class).text();
  }

  /** A new leader, which knows only what is committed. Its cache is tiny, to exercise the codec. */
  void restart() {
    dispatched.clear();
    staging = new Staging(store, ++term, 4, () -> memory);
    outbox = new Outbox(staging, new Outputs(1), catalog, 1, Settings.defaults("rig"), this);
    outbox.leadAs(tenure);
    for (Review.Kind kind : Review.Kind.values()) {
      outbox
          .holds()
          .reviewed(
              kind,
              new Review(
                  Long.MAX_VALUE, List.of(), Review.Extent.WHOLE, Map.of(), Map.of(), Map.of()));
    }
  }

  void commit() {
    Batch batch = staging.seal();
    if (batch != null) {
      assertThat(store.apply(batch)).isTrue();
      staging.committed(batch.id());
    }
  }

  /** A live action, which may request no effect. */
  EffectId request(Run.@Nullable Effect effect) {
    Position position = Position.live(++now, 1);
    var id = new EffectId(new ActionId(1, position), "it");
    var origin = new Origin.Request("ann", List.of(), "", 0);
    actions.put(id, new Action(position, now, origin, "17", "order", 1, run(effect)));
    outbox.requested(action(id), 0, false, now);
    commit();
    return id;
  }

  /** A live effect that its receiver has confirmed. */
  EffectId delivered(Run.Effect effect) {
    EffectId id = request(effect);
    answer(next(), Outcome.done("{\"tracking\":\"T0\",\"extra\":1}"));
    return id;
  }

  /** Publishes a change in the current repair. */
  void revise(EffectId id, Run.@Nullable Effect right) {
    revise(id, right, repair);
  }

  void revise(EffectId id, Run.@Nullable Effect right, long epoch) {
    Action action = action(id);
    outbox.revised(action, action.run().effects(), run(right).effects(), repair, epoch, now);
    actions.put(id, action.with(run(right)));
    commit();
  }

  /** A whole repair that changes one effect. */
  void repair(EffectId id, Run.@Nullable Effect right) {
    repair++;
    revise(id, right);
    outbox.releaseCorrections(repair);
    finish();
  }

  /** The current repair is published in full. */
  void finish() {
    outbox.done(repair, Map.of());
    commit();
  }

  Action action(EffectId id) {
    return Objects.requireNonNull(actions.get(id));
  }

  private static Run run(Run.@Nullable Effect effect) {
    List<Run.Effect> effects = effect == null ? List.of() : List.of(effect);
    return new Run(Run.Status.DONE, "{}", "", Reads.NONE, List.of(), List.of(), effects, List.of());
  }

  /** Lets time pass, and returns the attempts that are then committed. */
  List<Attempt> after(Duration duration) {
    now += duration.toNanos() / 1000;
    grantAll();
    outbox.pump(now);
    while (grantAll()) {
      outbox.pump(now);
    }
    commit();
    var attempts = List.copyOf(dispatched);
    dispatched.clear();
    return attempts;
  }

  /** By repair, how many moves it has claimed. */
  final Map<Long, Long> charged = new HashMap<>();

  /** Does as a coordinator with no limits would. Returns whether anything was asked of it. */
  private boolean grantAll() {
    Map<Long, Claimed> asked = outbox.permits().asked();
    boolean hasMoves = !outbox.permits().moves().areCopied();
    asked.forEach((payer, all) -> charged.put(payer, all.count()));
    outbox.permits().grant(Map.of(), Long.MAX_VALUE);
    asked.forEach((payer, all) -> outbox.permits().grant(Map.of(payer, all.number()), 0));
    return hasMoves || !asked.isEmpty();
  }

  List<Attempt> soon() {
    return after(Duration.ofSeconds(1));
  }

  Attempt next() {
    List<Attempt> attempts = soon();
    assertThat(attempts).hasSize(1);
    return attempts.getFirst();
  }

  void answer(Attempt attempt, Outcome outcome) {
    outbox.submit(attempt.ended(outcome), now);
    commit();
  }

  void runResults() {
    for (Origin.Result origin : List.copyOf(resultsToRun)) {
      resultsToRun.remove(origin);
      resultPositions.add(Position.live(++now, 1));
      outbox.resultRan(origin, resultPositions.getLast(), now);
    }
    commit();
  }

  Reply resolve(OutboxCommand.Resolution resolution, String key, EffectId... ids) {
    return resolve(resolution, key, List.of(ids), "", Map.of());
  }

  /** Answers a question as it was shown. */
  Reply resolve(OutboxCommand.Resolution resolution, EffectView shown) {
    return resolve(resolution, shown, "");
  }

  Reply resolve(OutboxCommand.Resolution resolution, EffectView shown, String input) {
    return resolve(
        resolution, "", List.of(shown.id()), input, Map.of(shown.id().toString(), shown.seen()));
  }

  private Reply resolve(
      OutboxCommand.Resolution resolution,
      String key,
      List<EffectId> ids,
      String input,
      Map<String, Long> seen) {
    var author = new Control.Author("olga", "I rang them", key);
    Reply reply =
        outbox.submit(new OutboxCommand.Resolve(author, ids, resolution, input, seen), now);
    commit();
    return reply;
  }

  EffectView view(EffectId id) {
    return Objects.requireNonNull(outbox.views().find(repair, id));
  }

  /** The key of the request that an effect is asked about. */
  String keyInDoubt(EffectId id) {
    var book = book();
    Operation operation = Objects.requireNonNull(book.get(id).operation);
    return book.get(Objects.requireNonNullElse(operation.carrier, id)).key("rig", operation.number);
  }

  OutboxStore book() {
    return new OutboxStore(new Staging(store, 0, 4), 1, this::lostTime);
  }

  /** It has gone back to this state, and a lost history may have gone on from here until now. */
  void resume() {
    restart();
    tenure++;
    lostTime = new Outbox.LostTime(now + 1000, now + 1000);
    now += 2000;
    outbox.resumed(Long.MAX_VALUE);
    commit();
    restart();
  }

  @Override
  public Outbox.LostTime lostTime() {
    return lostTime;
  }

  /** The input of {@code holds}, given the key and the effect of each thing that stands. */
  static String holdings(Map<String, Run.Effect> standing, Holdings.@Nullable Others others) {
    var held = new ArrayList<Holdings.Item>();
    standing.forEach(
        (key, it) ->
            held.add(
                new Holdings.Item(
                    it.kind(), it.reference(), Results.parse(it.payload()), key, null)));
    return Json.write(new Holdings(held, others));
  }

  Reply state(EffectKind<?> kind, String holdings) {
    var author = new Control.Author("olga", "Their export", "");
    Reply reply = outbox.submit(new OutboxCommand.State(author, kind.name(), holdings), now);
    commit();
    return reply;
  }

  List<EffectView> parked() {
    return outbox.views().awaitingDecision(null, Integer.MAX_VALUE);
  }

  @Override
  public boolean isApplying(long repair) {
    return false;
  }

  @Override
  public long holder(Position action, long earlier) {
    return underRepair.contains(action) ? 99 : 0;
  }

  @Override
  public Releases releases() {
    return releases;
  }

  /** Makes another release the active one, and keeps the code of the first. */
  void deploy(Catalog next) {
    List<Service> first = catalog.services().stream().map(Deployment::service).toList();
    catalog = next.withFingerprint(1).withKeptCode(_ -> keepsFirstRelease ? first : null);
    releases = releases.plus(new Releases.Activation(++now, 1, 1, Map.of()));
    restart();
  }

  /** Whether this node has a copy of the first release, once another is deployed. */
  boolean keepsFirstRelease = true;

  /** Leaves entries as those of format 2 are read, in a store that has just been converted. */
  void upgrade(EffectId... ids) {
    staging = new Staging(store, ++term, 4, () -> memory);
    var book = new OutboxStore(staging, 1, this::lostTime);
    for (EffectId id : ids) {
      Entry entry = book.findOrDelivered(id);
      entry.release = null;
      entry.told = List.of();
      entry.listings =
          entry.listings.stream()
              .map(
                  it ->
                      new Entry.Listing(
                          it.repair(),
                          it.status(),
                          it.subject(),
                          it.right(),
                          it.takenBack(),
                          it.takenBackOperation(),
                          null,
                          "",
                          EarlierCorrections.UNRECORDED))
              .toList();
      book.save(entry);
    }
    staging
        .register(Spaces.META, Tables.Meta.RELEASES, Releases.CODEC, Releases.NONE)
        .set(releases);
    commit();
    // Nor did it keep copies of the entries that people had answered.
    store.forEach(
        OutboxStore.LISTINGS,
        stored -> {
          if (stored.key()[0] == 'a' || stored.key()[0] == 'A') {
            staging.put(OutboxStore.LISTINGS, stored.key(), null);
          }
        });
    Outbox.upgraded(staging);
    commit();
    restart();
  }

  @Override
  public void dispatch(Attempt attempt) {
    dispatched.add(attempt);
  }

  @Override
  public void runResult(
      Origin.Result origin, String key, String handler, String input, boolean again, long payer) {
    resultsToRun.add(origin);
    resultInputs.add(input);
  }

  @Override
  public String inputOf(Position result) {
    return resultInputs.get(resultPositions.indexOf(result));
  }

  @Override
  public void requestVerdict(Ruling.Verdict verdict) {
    verdicts.add(verdict);
  }
}

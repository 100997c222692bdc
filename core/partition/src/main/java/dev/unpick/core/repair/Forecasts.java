package dev.unpick.core.repair;

import dev.unpick.core.control.ControlCodec;
import dev.unpick.core.history.Holdings;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.replay.Differences;
import dev.unpick.core.replay.Finding;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Position;
import dev.unpick.model.api.Amount;
import dev.unpick.model.api.Sum;
import dev.unpick.model.api.Tally;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.StoreReader;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The unpublished drafts of actions that have outside effects, and what will become of those. */
final class Forecasts {
  static final Codec<List<Forecast>> CODEC = new Codec<>(Forecasts::write, Forecasts::read);

  private static final int PAGE = 256;
  private static final long NONE_COUNTED = Long.MAX_VALUE;
  private static final Tally.Outside NO_STEP = new Tally.Outside(1, 0, 0, 0);

  private final StateTable<Position, List<Forecast>> stored;
  private final StateTable<Position, Map<String, Sum>> money;
  private final StateTable<Position, Holdings> holdings;
  private final Outbox outbox;
  private final Rulings rulings;
  private final Tallies tallies;
  private final TwinForecasts twins;

  /** How many of the outbox's statements all forecasts have taken in. */
  private final Register<Long> statementsCounted;

  /** The releases for lack of which some sums are unknown. */
  private final Register<List<Long>> lacked;

  // A pass over all forecasts: the statements that it is for, and where it goes on.
  private long statementsCounting;
  private byte @Nullable [] nextKey;

  /** What will become of one changed outside effect. */
  record Forecast(String kind, Tally.Outside fate) {}

  Forecasts(
      Staging staging, int space, long epoch, Outbox outbox, Tallies tallies, Rulings rulings) {
    this.rulings = rulings;
    stored = staging.table(space, Tables.Epoch.FORECASTS, Keys::of, CODEC);
    money = staging.table(space, Tables.Epoch.FORECAST_MONEY, Keys::of, ControlCodec.SUMS);
    holdings = Holdings.ofOpenEpoch(staging, epoch);
    this.outbox = outbox;
    this.tallies = tallies;
    twins = new TwinForecasts(staging, space, tallies);
    statementsCounted = staging.register(space, Tables.Epoch.FORECAST_STATEMENTS, Codec.NUMBER, 0L);
    lacked =
        staging.register(space, Tables.Epoch.FORECAST_LACKED_RELEASES, Codec.NUMBERS, List.of());
  }

  /**
   * The next actions whose forecasts a statement about a whole kind may have outdated, or an
   * erasure, or the coming of a release.
   */
  List<Position> takeRestated(long lastErasure) {
    if (!lacked.get().isEmpty() && lacked.get().stream().anyMatch(outbox.balances()::hasRelease)) {
      lacked.set(List.of());
      statementsCounted.set(NONE_COUNTED);
      nextKey = null;
    }
    long made = outbox.statementsMade() + lastErasure;
    if (made == statementsCounted.get()) {
      return List.of();
    }
    byte tag = (byte) Tables.Epoch.FORECASTS;
    byte[] from = nextKey == null || made != statementsCounting ? new byte[] {tag} : nextKey;
    statementsCounting = made;
    var page = new ArrayList<Position>();
    nextKey =
        stored.visitPage(
            from,
            new byte[] {(byte) (tag + 1)},
            PAGE,
            it -> page.add(Keys.position(Staging.untagged(it.key()))));
    if (nextKey == null) {
      statementsCounted.set(made);
    }
    return page;
  }

  boolean has(Position position) {
    return stored.get(position) != null;
  }

  @Nullable Holdings holdingsAt(Position position) {
    return holdings.get(position);
  }

  /** For a job's thread: reads what {@link #redrafted} will. */
  void prefetch(Finding.Drafted draft, StoreReader store) {
    outbox.prefetch(store, draft.action().position(), draft.published(), draft.drafted());
  }

  void redrafted(Finding.Drafted draft, long now) {
    boolean hasEffects = !draft.published().isEmpty() || !draft.drafted().isEmpty();
    if (!hasEffects && !draft.hadEffects()) {
      return;
    }
    var forecasts = forecast(draft.action(), draft.published(), draft.drafted(), now);
    stored.put(draft.action().position(), hasEffects && draft.listing() != 0 ? forecasts : null);
  }

  /**
   * The outbox has news of an action's effects. Returns whether it has a draft that they count in.
   */
  boolean again(Position position, Drafts drafts, long now) {
    Revised draft = has(position) ? drafts.get(position) : null;
    if (draft != null) {
      List<Run.Effect> published = drafts.publishedEffects(position);
      stored.put(position, forecast(draft.action(), published, draft.current().effects(), now));
    }
    return draft != null;
  }

  /** Counts an action's changes in place of those that were counted before. */
  private List<Forecast> forecast(
      Action action, List<Run.Effect> published, List<Run.Effect> drafted, long now) {
    Position position = action.position();
    List<Forecast> earlier = Objects.requireNonNullElse(stored.get(position), List.of());
    earlier.forEach(old -> tallies.count(old, -1));
    var amounts = new ArrayList<Map<String, Sum>>(1);
    var unrecorded = new TreeMap<String, Optional<Run.Effect>>();
    var forecasts = new ArrayList<Forecast>(1);
    var candidates = new ArrayList<TwinForecasts.Candidate>(0);
    Differences.forEach(
        published,
        drafted,
        Run.Effect::name,
        (before, after) -> {
          Run.Effect either = Objects.requireNonNull(before == null ? after : before);
          outbox.drafted(position, either.name(), rulings.repair());
          Tally.Outside fate = outbox.forecast(action, before, after, now);
          boolean isFreed =
              fate.awaitingDecision() == 0
                  && (outbox.balances().isErased(action, either)
                      || onlyFrees(position, either.name(), after));
          forecasts.add(new Forecast(either.kind(), isFreed ? NO_STEP : fate));
          tallies.count(forecasts.getLast(), 1);
          Run.Effect held =
              isFreed ? after : outbox.heldNext(position, either.name(), before, after);
          amounts.add(outbox.balances().between(position, held, after));
          if (!Objects.equals(held, before)
              && !amounts.getLast().equals(outbox.balances().between(position, before, after))) {
            unrecorded.put(either.name(), Optional.ofNullable(held));
          }
          var candidate = TwinForecasts.candidate(before, after, forecasts.getLast().fate());
          if (candidate != null) {
            candidates.add(candidate);
          }
        });
    twins.redrafted(position, candidates);
    if (!unrecorded.isEmpty() || (!earlier.isEmpty() && holdings.get(position) != null)) {
      holdings.put(position, unrecorded.isEmpty() ? null : new Holdings(unrecorded));
    }
    recount(position, earlier.isEmpty() ? null : money.get(position), Sum.byName(amounts.stream()));
    return forecasts;
  }

  /**
   * Whether a take-back brings back a goal that another repair is still on its way to, and pays
   * for. A plan counts that too, since its approver must see all that would move.
   */
  private boolean onlyFrees(Position position, String name, Run.@Nullable Effect after) {
    Long stopped = rulings.stopped();
    long payer = stopped == null ? 0 : outbox.pursuerOf(position, name, after);
    return payer != 0 && payer != rulings.repair() && !Objects.equals(payer, stopped);
  }

  private void recount(Position position, @Nullable Map<String, Sum> old, Map<String, Sum> fresh) {
    if (old != null) {
      old.forEach((currency, sum) -> tallies.countMoney(currency, sum.retracted()));
    }
    fresh.forEach(tallies::countMoney);
    if (fresh.containsKey(Amount.UNKNOWN.currency())) {
      var all = new TreeSet<>(lacked.get());
      if (all.addAll(outbox.balances().lackedReleases(position))) {
        lacked.set(List.copyOf(all));
      }
    }
    if (old != null || !fresh.isEmpty()) {
      money.put(position, fresh.isEmpty() ? null : fresh);
    }
  }

  void published(Position position) {
    stored.put(position, null);
  }

  private static void write(Encoder out, List<Forecast> all) {
    out.list(all, (o, each) -> ControlCodec.writeOutside(o.text(each.kind), each.fate));
  }

  private static List<Forecast> read(Decoder in) {
    return in.list(i -> new Forecast(i.text(), ControlCodec.readOutside(i)));
  }
}

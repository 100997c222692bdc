package dev.unpick.core.repair;

import dev.unpick.core.repair.Forecasts.Forecast;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Hashes;
import dev.unpick.model.Position;
import dev.unpick.model.api.Tally;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Tables;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Takes out of a tally the effects that one draft has lost and another has gained, of which the
 * outbox will send nothing. It sees one partition, and no effect that changes in place, so a
 * forecast may still be too high.
 */
final class TwinForecasts {
  private static final Pool EMPTY = new Pool(0, 0, 0, 0);

  /**
   * An effect that is gone or new, and that would otherwise be sent, compensated or asked about.
   */
  record Candidate(String kind, long digest, boolean isGone, boolean asks) {}

  /** The candidates of one digest, by what each would have caused. */
  private record Pool(long compensated, long goneAsked, long sent, long newAsked) {
    Pool plus(Candidate one, int sign) {
      return new Pool(
          compensated + (one.isGone && !one.asks ? sign : 0),
          goneAsked + (one.isGone && one.asks ? sign : 0),
          sent + (!one.isGone && !one.asks ? sign : 0),
          newAsked + (!one.isGone && one.asks ? sign : 0));
    }

    /**
     * What its pairs save. Questions go first, so that an approval's limit errs on the high side.
     */
    Tally.Outside saved() {
      long pairs = Math.min(compensated + goneAsked, sent + newAsked);
      long sends = Math.max(0, pairs - newAsked);
      long compensations = Math.max(0, pairs - goneAsked);
      return new Tally.Outside(0, sends, compensations, 2 * pairs - sends - compensations);
    }
  }

  private final StateTable<Position, List<Candidate>> candidates;
  private final StateTable<Long, Pool> pools;
  private final Tallies tallies;

  TwinForecasts(Staging staging, int space, Tallies tallies) {
    this.tallies = tallies;
    candidates =
        staging.table(
            space,
            Tables.Epoch.TWIN_CANDIDATES,
            Keys::of,
            new Codec<>(
                (out, all) ->
                    out.list(
                        all, (o, c) -> o.text(c.kind).fixed(c.digest).flag(c.isGone).flag(c.asks)),
                in -> in.list(i -> new Candidate(i.text(), i.fixed(), i.flag(), i.flag()))));
    pools =
        staging.table(
            space,
            Tables.Epoch.TWIN_POOLS,
            digest -> Keys.of(digest.longValue()),
            new Codec<>(
                (out, p) ->
                    out.number(p.compensated).number(p.goneAsked).number(p.sent).number(p.newAsked),
                in -> new Pool(in.number(), in.number(), in.number(), in.number())));
  }

  /** Null unless a changed effect may have a twin here. */
  static @Nullable Candidate candidate(
      Run.@Nullable Effect before, Run.@Nullable Effect after, Tally.Outside fate) {
    if ((before != null && after != null) || fate.dropped() > 0) {
      return null;
    }
    Run.Effect effect = Objects.requireNonNull(before == null ? after : before);
    boolean asks = fate.awaitingDecision() > 0;
    if (!asks && (after == null ? fate.compensated() : fate.sent()) == 0) {
      return null;
    }
    long digest =
        Hashes.of(Hashes.of(Hashes.of(0, effect.kind()), effect.reference()), effect.payload());
    return new Candidate(effect.kind(), digest, after == null, asks);
  }

  void redrafted(Position position, List<Candidate> fresh) {
    List<Candidate> old = Objects.requireNonNullElse(candidates.get(position), List.of());
    if (!old.equals(fresh)) {
      old.forEach(one -> count(one, -1));
      fresh.forEach(one -> count(one, 1));
      candidates.put(position, fresh.isEmpty() ? null : fresh);
    }
  }

  private void count(Candidate one, int sign) {
    Pool before = Objects.requireNonNullElse(pools.get(one.digest), EMPTY);
    Pool after = before.plus(one, sign);
    pools.put(one.digest, after.equals(EMPTY) ? null : after);
    tallies.count(new Forecast(one.kind, before.saved()), 1);
    tallies.count(new Forecast(one.kind, after.saved()), -1);
  }
}

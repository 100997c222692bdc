package dev.unpick.core.outbox;

import dev.unpick.core.review.Review;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Hashes;
import dev.unpick.model.api.Claimed;
import dev.unpick.model.api.Sum;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Tables;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Whatever a repair causes to leave needs a permit. A move is all the steps from what a receiver
 * holds to what is right. It is added to its payer's account, and waits until the coordinator has
 * found that within the payer's approval.
 */
public final class Permits {
  /**
   * One effect's move, between the effects with two digests. Number 0 has a person's word, and adds
   * nothing to the account.
   *
   * @param hasBegun something may have left for it, so it stays charged
   */
  record Claim(long repair, long from, long to, Claimed worth, boolean hasBegun) {
    static final Codec<Claim> CODEC =
        new Codec<>(
            (out, it) -> {
              Claimed.CODEC
                  .writer()
                  .accept(out.number(it.repair).fixed(it.from).fixed(it.to), it.worth);
              out.flag(it.hasBegun);
            },
            in ->
                new Claim(
                    in.number(),
                    in.fixed(),
                    in.fixed(),
                    Claimed.CODEC.reader().apply(in),
                    in.flag()));
  }

  /** The claims up to a number are granted. */
  private record Account(long granted, Claimed claimed) {}

  private final Kinds kinds;
  private final OutboxStore store;
  private final StateTable<Long, Account> accounts;
  private final Register<List<Long>> asking;
  private final MoveNotes moves;

  /** An attached database's effects are its values, which no limit holds up. */
  private final boolean isExempt;

  private boolean hasNews;

  Permits(Staging staging, Kinds kinds, OutboxStore store, boolean isExempt) {
    this.kinds = kinds;
    this.store = store;
    this.isExempt = isExempt;
    moves = new MoveNotes(staging, kinds);
    accounts =
        staging.table(
            OutboxStore.HOLDS,
            Tables.OutboxHolds.ACCOUNTS,
            (Long repair) -> Keys.of(repair),
            new Codec<>(
                (out, it) -> Claimed.CODEC.writer().accept(out.number(it.granted), it.claimed),
                in -> new Account(in.number(), Claimed.CODEC.reader().apply(in))));
    asking =
        staging.register(OutboxStore.HOLDS, Tables.OutboxHolds.ASKING, Codec.NUMBERS, List.of());
  }

  /** Whether an entry's next step may leave. If its move is not claimed yet, it is now. */
  boolean allows(Entry entry) {
    // An operation is opened only under a permit or a person's word.
    if (isExempt || entry.payer() == 0 || entry.operation != null) {
      return true;
    }
    Claim claim = entry.claim;
    if (claim == null || !covers(claim, entry)) {
      claim = claim(entry, 1, worthOf(entry));
      store.save(entry);
    }
    long number = claim.worth.number();
    return number == 0 ? moves.areCopied() : number <= account(claim.repair).granted;
  }

  /** The send after a void or a reversal is part of the same move. */
  private static boolean covers(Claim claim, Entry entry) {
    return claim.repair == entry.payer()
        && claim.to == digest(entry.wanted)
        && (claim.from == digest(entry.held) || (claim.hasBegun && entry.held == null));
  }

  /**
   * A person has said send to this very move. Its money counts, unless it has been paid for. Like a
   * plan, the count of effects leaves it out. The caller saves the entry, here and below.
   */
  void byWord(Entry entry) {
    if (isExempt || entry.payer() == 0) {
      return;
    }
    Claim claim = entry.claim;
    if (claim != null && claim.hasBegun && covers(claim, entry)) {
      moves.add(entry);
      entry.claim = new Claim(claim.repair, claim.from, claim.to, Claimed.NONE, true);
    } else if (entry.operation != null) {
      // That step is repeated, and what follows it is another move.
      moves.add(entry);
    } else {
      var _ = claim(entry, 0, entry.isOfFailureIn(entry.payer()) ? Map.of() : worthOf(entry));
    }
  }

  private Map<String, Sum> worthOf(Entry entry) {
    return kinds.worthOf(entry.position(), entry.held, entry.wanted);
  }

  private Claim claim(Entry entry, long count, Map<String, Sum> money) {
    end(entry);
    Claimed worth = Claimed.NONE;
    if (count > 0 || !money.isEmpty()) {
      worth = new Claimed(account(entry.payer()).claimed.number() + 1, count, money);
      charge(entry.payer(), worth);
    }
    moves.add(entry);
    var claim = new Claim(entry.payer(), digest(entry.held), digest(entry.wanted), worth, false);
    entry.claim = claim;
    return claim;
  }

  /** The rest of such a move needs no other permit, even if a person is asked on the way. */
  static boolean hasBegun(Entry entry) {
    return entry.claim != null && entry.claim.hasBegun;
  }

  static void begin(Entry entry) {
    Claim claim = entry.claim;
    if (claim != null) {
      entry.claim = new Claim(claim.repair, claim.from, claim.to, claim.worth, true);
    }
  }

  /** An entry's move is over. If nothing has left for it, it counts against no limit. */
  void end(Entry entry) {
    Claim claim = entry.claim;
    if (claim != null && !claim.hasBegun && claim.worth.number() != 0) {
      charge(claim.repair, claim.worth.retracted());
    }
    entry.claim = null;
  }

  private void charge(long repair, Claimed worth) {
    Account account = account(repair);
    var next = new Claimed(account.claimed.number() + 1, 0, Map.of());
    accounts.put(repair, new Account(account.granted, account.claimed.plus(worth).plus(next)));
    if (!asking.get().contains(repair)) {
      asking.set(Entry.plus(asking.get(), repair));
    }
  }

  private Account account(long repair) {
    return Objects.requireNonNullElse(accounts.get(repair), new Account(0, Claimed.NONE));
  }

  private static long digest(Run.@Nullable Effect effect) {
    return effect == null
        ? 0
        : Hashes.of(Hashes.of(0, Review.addresseeOf(effect)), effect.payload());
  }

  /** Whether the coordinator has yet to copy a move, or to grant a claim or withhold its repair. */
  boolean awaitsAnswer(List<Long> withheld) {
    return !moves.areCopied() || !withheld.containsAll(asking.get());
  }

  /** By repair, all that has been claimed here, if some of it is not granted. */
  public Map<Long, Claimed> asked() {
    var asked = new TreeMap<Long, Claimed>();
    asking.get().forEach(repair -> asked.put(repair, account(repair).claimed));
    return asked;
  }

  public MoveNotes moves() {
    return moves;
  }

  /**
   * Takes, by repair, the number of the last claim that is granted.
   *
   * @param movesCopied the end of the last page of moves that the coordinator has stored
   */
  public void grant(Map<Long, Long> grants, long movesCopied) {
    hasNews |= moves.confirm(movesCopied);
    grants.forEach(
        (repair, number) -> {
          Account account = account(repair);
          if (number > account.granted && number <= account.claimed.number()) {
            accounts.put(repair, new Account(number, account.claimed));
            if (number == account.claimed.number()) {
              asking.set(asking.get().stream().filter(it -> !it.equals(repair)).toList());
            }
            hasNews = true;
          }
        });
  }

  /** Whether anything has been granted, since this was last asked. */
  boolean takeNews() {
    boolean had = hasNews;
    hasNews = false;
    return had;
  }
}

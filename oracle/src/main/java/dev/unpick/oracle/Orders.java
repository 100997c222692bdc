package dev.unpick.oracle;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Ruling.Choice;
import dev.unpick.model.history.Selector;
import dev.unpick.model.history.Snapshot;
import dev.unpick.model.history.VerdictLog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What people have ordered about single actions. Of a stop or a reopening it takes only which
 * repair was named, and none of the verdicts that the engine derives from that.
 */
final class Orders {
  private static final class Order {
    final long repair;
    final GivenOrder given;
    final Ruling.Verdict verdict;
    final boolean amendment;

    /** By their places among its action's, the answers given while it was revoked or reopened. */
    final List<Integer> overruledBy = new ArrayList<>(0);

    /** The reopenings of it whose authors are revoked. */
    final Set<Long> revokedTakers = new HashSet<>();

    boolean revoked;

    Order(long repair, GivenOrder given) {
      this.repair = repair;
      this.given = given;
      verdict = given.verdict();
      // An amendment of an action whose citation is in doubt is an answer, like a replacement.
      amendment = given.amendment() && !(verdict.choice() == Choice.EDIT && verdict.seen() == 0);
    }

    static void write(Encoder out, Order order) {
      GivenOrder given = order.given;
      HistoryCodec.VERDICT.writer().accept(out.number(order.repair), order.verdict);
      out.flag(order.amendment).list(given.names(), Encoder::text);
      out.signed(given.atMicros()).signed(given.lastRepair()).flag(order.revoked);
      out.list(order.overruledBy, Encoder::count)
          .list(List.copyOf(order.revokedTakers), Encoder::number);
    }

    static Order read(Decoder in) {
      var order =
          new Order(
              in.number(),
              new GivenOrder(
                  HistoryCodec.VERDICT.reader().apply(in),
                  in.flag(),
                  in.list(Decoder::text),
                  in.signed(),
                  in.signed()));
      order.revoked = in.flag();
      order.overruledBy.addAll(in.list(Decoder::count));
      order.revokedTakers.addAll(in.list(Decoder::number));
      return order;
    }

    boolean answers() {
      return !amendment && !is(Choice.ANSWERED) && !is(Choice.ASK);
    }

    boolean is(Choice choice) {
      return verdict.choice() == choice;
    }

    boolean givesInput() {
      return reruns() && !verdict.input().isEmpty();
    }

    boolean reruns() {
      return !is(Choice.KEEP) && !is(Choice.UNDO) && !is(Choice.ASK);
    }
  }

  /** The orders that stand about one action, oldest first. */
  static final class Standing {
    private final List<Order> orders;

    private Standing(List<Order> orders) {
      this.orders = orders;
    }

    private int last(Predicate<Order> test) {
      int index = orders.size() - 1;
      while (index >= 0 && !test.test(orders.get(index))) {
        index--;
      }
      return index;
    }

    /** How many of them give it an input. A rebooking ends those before it. */
    int inputs() {
      return givers().size();
    }

    private List<Order> givers() {
      int answer = Math.max(0, last(order -> order.is(Choice.ANSWERED)));
      return orders.stream().skip(answer).filter(Order::givesInput).toList();
    }

    /** The same with only the oldest of those. */
    Standing withInputs(int count) {
      List<Order> taken = givers().subList(0, count);
      return new Standing(
          orders.stream().filter(order -> !order.givesInput() || taken.contains(order)).toList());
    }

    Standing withoutRuns() {
      return new Standing(orders.stream().filter(order -> !order.verdict.runs()).toList());
    }

    /**
     * What the last to give it an input or a run saw of it. An order that stores nothing has seen
     * what its repair found, if that is among the revisions.
     */
    @Nullable Snapshot saw(List<Revision> revisions) {
      int index = last(Order::reruns);
      if (index < 0 || orders.get(index).verdict.saw() != null) {
        return index < 0 ? null : orders.get(index).verdict.saw();
      }
      for (Revision revision : revisions) {
        if (revision.repair() == orders.get(index).repair && revision.offered() != null) {
          return new Snapshot(revision.offered(), revision.run().reads());
        }
      }
      return null;
    }

    private int undo() {
      int undo = last(order -> order.is(Choice.UNDO));
      int back =
          last(
              order ->
                  (order.is(Choice.EDIT) && order.amendment)
                      || (order.is(Choice.REPLACE) && order.givesInput())
                      || (order.is(Choice.KEEP) && order.verdict.seen() == 0));
      return undo > back ? undo : -1;
    }

    boolean isCancelled() {
      int answer = last(order -> order.is(Choice.ANSWERED));
      return undo() >= 0 || (answer >= 0 && !orders.get(answer).givesInput());
    }

    boolean isReplaced() {
      int answer = last(order -> order.is(Choice.ANSWERED));
      return last(Order::givesInput) >= Math.max(0, answer);
    }

    /**
     * Whether somebody who was asked about it has given it an input.
     *
     * @param droppedCitations the repairs in which an earlier release let any amendment count so
     */
    boolean isVouchedFor(LongPredicate droppedCitations) {
      return givers().stream()
          .anyMatch(
              it -> it.is(Choice.REPLACE) || it.answers() || droppedCitations.test(it.repair));
    }

    String input(String offered) {
      int answer = last(order -> order.is(Choice.ANSWERED));
      String input = answer < 0 ? offered : orders.get(answer).verdict.input();
      var edits = new ArrayList<String>();
      for (Order order : orders.subList(answer + 1, orders.size())) {
        if (order.is(Choice.EDIT)) {
          edits.add(order.verdict.input());
        } else if (order.is(Choice.REPLACE) && order.givesInput()) {
          input = order.verdict.input();
          edits.clear();
        }
      }
      return edits.isEmpty() ? input : AmendedInput.of(input, edits);
    }

    /** Whether a person has given it an input or a run. */
    boolean isRetriedByHand() {
      return last(order -> order.reruns() && !order.is(Choice.ANSWERED)) >= 0;
    }

    /** What has put it to a person. Whoever gives it an input vouches for what its author read. */
    Ruling.@Nullable Verdict asking() {
      int asked = last(order -> order.is(Choice.ASK));
      Ruling.Verdict verdict = asked > last(Order::givesInput) ? orders.get(asked).verdict : null;
      return verdict != null && verdict.cause() == Doubt.Cause.MAYBE_STALE && isReplaced()
          ? null
          : verdict;
    }

    boolean isLetRun() {
      return last(order -> order.is(Choice.REPLACE) && !order.givesInput()) >= 0;
    }

    /** The clock value whose code a decision lets it run, or 0. */
    long codeClock() {
      int run = last(order -> order.is(Choice.REPLACE) && order.verdict.seen() != 0);
      return run < 0 ? 0 : orders.get(run).verdict.seen();
    }

    boolean keeps(long seen) {
      return last(order -> order.is(Choice.KEEP) && order.verdict.seen() == seen)
          > last(order -> order.reruns() || (order.is(Choice.KEEP) && order.verdict.seen() == 0));
    }

    /**
     * Whether these are just the questions that are kept. An earlier release held only the last.
     */
    boolean keepsJust(List<Long> seen, boolean onlyLast) {
      return seen.stream().allMatch(each -> each == 0 || keeps(each))
          && (onlyLast
              || orders.stream()
                  .filter(order -> order.is(Choice.KEEP) && keeps(order.verdict.seen()))
                  .allMatch(order -> seen.contains(order.verdict.seen())));
    }
  }

  private static final Standing NONE = new Standing(List.of());

  private final Scratch scratch;
  private ActionTable<List<Order>> given;

  /** By repair, those that are taking its decisions back. */
  private final Map<Long, Set<Long>> takers = new HashMap<>();

  /** By take-back, the clock value below which history had expired. */
  private final Map<Long, Long> horizons = new HashMap<>();

  private final LongPredicate isOfEarlierRelease;

  /** A repair names it only if its own rulings reach back that far. */
  private long horizon;

  private final Moves moves;

  private final RevokedAuthors authors = new RevokedAuthors();
  private final BiPredicate<@Nullable Selector, ActionId> selects;

  /** By reopened repair. */
  private final Map<Long, List<RepairView>> reopenings = new HashMap<>();

  /** The names behind all orders and reopenings. */
  private final Set<String> signers = new HashSet<>();

  private final Set<Long> decidedByPeople = new HashSet<>();

  Orders(
      Moves moves,
      BiPredicate<@Nullable Selector, ActionId> selects,
      LongPredicate isOfEarlierRelease,
      Scratch scratch) {
    this.scratch = scratch;
    given = newTable(scratch);
    this.isOfEarlierRelease = isOfEarlierRelease;
    this.moves = moves;
    this.selects = selects;
  }

  private static ActionTable<List<Order>> newTable(Scratch scratch) {
    return ActionTable.ofLists(scratch, new Codec<>(Order::write, Order::read));
  }

  /** Those that a repair has on its own record, which does not say who gave each. */
  static List<GivenOrder> recordedIn(RepairView repair) {
    var orders = new ArrayList<GivenOrder>();
    long amendments = 0;
    for (Ruling ruling : repair.rulings()) {
      if (ruling instanceof Ruling.Amend page) {
        amendments = page.actions();
      } else if (ruling instanceof Ruling.Verdict verdict) {
        orders.add(new GivenOrder(verdict, amendments-- > 0, List.of(), 0, 0));
      }
    }
    return orders;
  }

  /** Call it for each repair that is done, in the order of publishing. */
  void add(RepairView repair, Iterable<GivenOrder> orders) {
    horizon = Math.max(horizon, repair.expiredBeforeMicros());
    if (repair.orders().stream().anyMatch(it -> List.of("decide", "amend").contains(it.command()))
        && repair.rulings().stream().noneMatch(Ruling.TakeBack.class::isInstance)) {
      decidedByPeople.add(repair.id());
    }
    var named = new HashSet<String>();
    for (Ruling ruling : repair.rulings()) {
      switch (ruling) {
        case Ruling.TakeBack back -> takeBack(repair, back);
        case Ruling.OnPrincipal ruled -> {
          authors.add(repair.id(), ruled);
          if (!(ruled instanceof Ruling.Unblock)) {
            named.add(ruled.principal());
          }
        }

        default -> {}
      }
    }
    if (!Collections.disjoint(named, signers)) {
      review(named);
    }
    for (GivenOrder each : orders) {
      if (each.verdict().action().position().clock() >= repair.expiredBeforeMicros()) {
        add(new Order(repair.id(), each));
      }
    }
  }

  private void review(Set<String> named) {
    ActionTable<List<Order>> before = given;
    given = newTable(scratch);
    before.forEach(
        (action, all) -> {
          for (Order order : all) {
            if (order.verdict.action().position().clock() >= horizon) {
              if (!Collections.disjoint(named, order.given.names())) {
                order.revoked = isRevoked(order);
              }
              reviewReopenings(order, named);
            }
          }
          given.put(action, all);
        });
  }

  private void reviewReopenings(Order order, Set<String> named) {
    for (RepairView reopening : reopenings.getOrDefault(order.repair, List.of())) {
      RepairView.Order by = reopening.orders().getFirst();
      if (named.contains(by.principal())) {
        var signed =
            new GivenOrder(
                order.verdict, false, List.of(by.principal()), by.atMicros(), reopening.id());
        order.revokedTakers.remove(reopening.id());
        if (isRevoked(new Order(reopening.id(), signed))) {
          order.revokedTakers.add(reopening.id());
        }
      }
    }
  }

  private void add(Order order) {
    if (Set.of(Choice.RETRY, Choice.TAKE_BACK, Choice.RESTORE, Choice.REVIEW)
        .contains(order.verdict.choice())) {
      return;
    }
    ActionId action = moves.nameOf(order.verdict.action());
    var all = new ArrayList<>(given.get(action).orElse(List.of()));
    // A later loss raises the same question about the same run, and its answer still holds.
    if (order.is(Choice.ASK) && all.stream().anyMatch(it -> it.verdict.equals(order.verdict))) {
      return;
    }
    for (Order earlier : all) {
      if ((earlier.revoked || (isTakenBack(earlier) && !isOfEarlierRelease.test(order.repair)))
          && earlier.answers()
          && order.answers()) {
        earlier.overruledBy.add(all.size());
      }
    }
    all.add(order);
    if (!order.given.names().isEmpty()) {
      order.revoked = isRevoked(order);
      signers.addAll(order.given.names());
    }
    given.put(action, all);
  }

  private boolean isRevoked(Order order) {
    return !authors
        .revoking(order.given, only -> selects.test(only, order.verdict.action()))
        .isEmpty();
  }

  private void takeBack(RepairView repair, Ruling.TakeBack back) {

    if (!back.stopped() && !isOfEarlierRelease.test(repair.id())) {
      reopenings.computeIfAbsent(back.repair(), _ -> new ArrayList<>()).add(repair);
      repair.orders().forEach(order -> signers.add(order.principal()));
    }
    horizons.put(repair.id(), repair.expiredBeforeMicros());
    takers.computeIfAbsent(back.repair(), _ -> new HashSet<>()).add(repair.id());
  }

  private boolean stands(Order order, List<Order> all) {
    return !order.revoked
        && !isTakenBack(order)
        && order.overruledBy.stream().noneMatch(place -> stands(all.get(place), all));
  }

  private boolean isTakenBack(Order order) {
    long clock = order.verdict.action().position().clock();
    // Up to release 0.4.0, a take-back left the decisions to replace and to run.
    boolean lasted = order.reruns() && !order.amendment;
    return !takers.getOrDefault(order.repair, Set.of()).stream()
        .allMatch(
            taker ->
                takers.containsKey(taker)
                    || order.revokedTakers.contains(taker)
                    || clock < horizons.getOrDefault(taker, 0L)
                    || (lasted && isOfEarlierRelease.test(taker)));
  }

  Standing about(Subject subject) {
    List<Order> all = given.get(moves.nameOf(subject.id())).orElse(null);
    if (all == null) {
      return NONE;
    }
    // Release 0.3.0 took an amendment back with an order to run, which stood in for all before it.
    int ended =
        Math.max(
            endedByRebooking(all, subject),
            new Standing(all)
                .last(
                    order ->
                        order.is(Choice.REPLACE)
                            && !order.givesInput()
                            && isWhole(order, subject)));
    return new Standing(all.stream().skip(ended).filter(order -> stands(order, all)).toList());
  }

  /** In 0.3.0 a void's follow-up gave a plain undo. That ends, and a person's does not. */
  private int endedByRebooking(List<Order> all, Subject subject) {
    List<Order> answers = all.stream().filter(order -> order.is(Choice.ANSWERED)).toList();
    int last = answers.isEmpty() ? -1 : new Standing(all).last(order -> isWhole(order, subject));
    boolean lasts =
        last >= 0
            && all.get(last).is(Choice.UNDO)
            && decidedByPeople.contains(all.get(last).repair)
            && !isOfEarlierRelease.test(answers.getFirst().repair);
    return lasts ? last : last + 1;
  }

  /** That release stored no revision for an order which repeated the one before. */
  private boolean isWhole(Order order, Subject subject) {
    return subject.recorded().revisions().stream()
        .filter(revision -> revision.repair() == order.repair)
        .map(revision -> revision.verdicts().entries())
        .map(log -> !log.isEmpty() && log.getLast().order() == VerdictLog.Entry.WHOLE)
        .findAny()
        .orElse(isOfEarlierRelease.test(order.repair));
  }

  boolean names(ActionId action) {
    return given.get(moves.nameOf(action)).isPresent();
  }
}

package dev.unpick.core.coordinator;

import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.ActionId;
import dev.unpick.model.Quota;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.Reply;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.VerdictLog;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import dev.unpick.model.view.Paging;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A repair's verdicts. They are in pages, one for each order, so that no step of the coordinator
 * handles more than a few pages. Only value format 2 had decisions among the rulings themselves.
 */
final class Verdicts {
  /** How many a search for one action passes in one query. */
  private static final int MOST_SEARCHED = 25_000;

  /** How many decisions a view shows, unless it is whole, and with how much input. */
  private static final int MOST_SHOWN = 25_000;

  private static final int MOST_SHOWN_CHARS = 1024 * 1024;

  /** How many of the decisions of format 2 one recall covers. */
  private static final int MOST_RECALLED = 10_000;

  private static final int PAGES_BLANKED = 16;

  /** By its repair, and the place of the ruling that stands for it. */
  private record PageKey(long repair, int ruling) {}

  private final StateTable<PageKey, List<Ruling.Verdict>> pages;

  private final LongFunction<Repair> repairs;
  private final VerdictIndex earlier;

  Verdicts(Staging staging, LongFunction<Repair> repairs) {
    this.repairs = repairs;
    earlier = new VerdictIndex(staging);
    pages =
        staging.table(
            Spaces.CONTROL,
            Tables.Control.VERDICT_PAGES,
            key -> new Encoder().number(key.repair).number(key.ruling).toBytes(),
            new Codec<>(
                (out, page) -> out.list(page, HistoryCodec.VERDICT.writer()),
                in -> in.list(HistoryCodec.VERDICT.reader())));
  }

  /** Stores the page that the repair's last ruling stands for. */
  void putLast(Repair repair, List<Ruling.Verdict> page) {
    pages.put(new PageKey(repair.id, repair.rulings.size() - 1), List.copyOf(page));
  }

  void dropPages(Repair repair) {
    for (int index = 0; index < repair.rulings.size(); index++) {
      if (repair.rulings.get(index) instanceof Ruling.Amend
          || repair.rulings.get(index) instanceof Ruling.Decide) {
        pages.put(new PageKey(repair.id, index), null);
      }
    }
  }

  /** Blanks those of a few pages that are wanted. Returns where to go on from, or null. */
  byte @Nullable [] blank(byte @Nullable [] from, Predicate<Ruling.Verdict> isWanted) {
    char tag = Tables.Control.VERDICT_PAGES;
    return pages.visitPage(
        from != null ? from : new byte[] {(byte) tag},
        new byte[] {(byte) (tag + 1)},
        PAGES_BLANKED,
        found -> {
          List<Ruling.Verdict> page =
              found.value().stream().map(it -> isWanted.test(it) ? it.blanked() : it).toList();
          if (!page.equals(found.value())) {
            var key = new Decoder(Staging.untagged(found.key()));
            pages.put(new PageKey(key.number(), Math.toIntExact(key.number())), page);
          }
        });
  }

  /** Rulings that between them name each verdict that some of a repair's orders gave. */
  static List<Ruling.Recall> recalls(
      Repair repair, Ruling.Choice choice, Predicate<@Nullable Authority> isWanted) {
    var recalls = new ArrayList<Ruling.Recall>();
    for (int from = 0, to; from < repair.rulings.size(); from = to) {
      to = from + 1;
      while (to < Math.min(repair.rulings.size(), from + MOST_RECALLED)
          && repair.rulings.get(from) instanceof Ruling.Verdict
          && repair.rulings.get(to) instanceof Ruling.Verdict
          && repair.orderNumberOf(to) == repair.orderNumberOf(from)) {
        to++;
      }
      if (repair.rulings.get(from).verdicts() > 0 && isWanted.test(repair.authorityOf(from))) {
        recalls.add(new Ruling.Recall(repair.id, from, to, choice, true));
      }
    }
    return recalls;
  }

  /** How many of a repair's verdicts can still be taken back. It holds one page at a time. */
  long recallable(Repair repair, long horizon) {
    return recalls(repair, Ruling.Choice.TAKE_BACK, _ -> true).stream()
        .flatMap(recall -> reopened(recall).stream())
        .filter(entry -> entry.verdict().action().position().clock() >= horizon)
        .count();
  }

  /**
   * Those that one of its rulings gives.
   *
   * @param review the input of a review of an order
   */
  List<VerdictLog.Entry> at(Repair repair, int index, Function<Authority, String> review) {
    return switch (repair.rulings.get(index)) {
      case Ruling.Verdict verdict ->
          List.of(new VerdictLog.Entry(repair.id, VerdictLog.Entry.WHOLE, verdict));
      case Ruling.Amend _, Ruling.Decide _ -> {
        int order = repair.orderNumberOf(index);
        yield Objects.requireNonNullElse(
                pages.read(new PageKey(repair.id, index)), List.<Ruling.Verdict>of())
            .stream()
            .map(verdict -> new VerdictLog.Entry(repair.id, order, verdict))
            .toList();
      }
      case Ruling.Recall recall when recall.choice() == Ruling.Choice.RESTORE ->
          recalled(recall, takeBacksLeft(repair, repairs.apply(recall.repair()), review));
      case Ruling.Recall recall ->
          repair.rulings.getFirst() instanceof Ruling.TakeBack back && !back.stopped()
              ? reopened(recall)
              : recalled(recall, review);
      default -> List.of();
    };
  }

  /** A verdict that an earlier release has replaced by another cannot be told apart from that. */
  private List<VerdictLog.Entry> reopened(Ruling.Recall recall) {
    Repair source = repairs.apply(recall.repair());
    var orders = new HashMap<>(Map.of(0L, 0L));
    return recalled(recall, _ -> "").stream()
        .filter(
            entry ->
                !source.isOfEarlierFormat()
                    || orders.computeIfAbsent(
                            earlier.repairOf(entry.verdict().action()),
                            id -> repairs.apply(id).order)
                        <= source.order)
        .toList();
  }

  /**
   * Whether the last verdict that value format 2 had on an action is a decision or an amendment.
   */
  boolean earlierOneIsAPersons(ActionId action) {
    long id = earlier.repairOf(action);
    if (id == 0) {
      return false;
    }
    Repair source = repairs.apply(id);
    return source.kind == Repair.Kind.ORDERED && source.rulingsOf(Ruling.TakeBack.class).isEmpty();
  }

  /** The take-backs of a source's verdicts that stand once a repair is done, each as its review. */
  private String takeBacksLeft(Repair repair, Repair source, Function<Authority, String> review) {
    List<String> reviews =
        source.reversedBy.stream()
            .filter(id -> !id.equals(repair.follows))
            .map(repairs::apply)
            .filter(later -> later.phase() != Phase.STOPPED)
            .filter(later -> later.rulings.getFirst() instanceof Ruling.TakeBack)
            .map(
                later ->
                    later.reopenings().isEmpty()
                        ? "[]"
                        : review.apply(Objects.requireNonNull(later.authorityOf(0))))
            .toList();
    return reviews.isEmpty() || reviews.contains("") ? "" : "[" + String.join(",", reviews) + "]";
  }

  List<VerdictLog.Entry> recalled(Ruling.Recall recall, Function<Authority, String> review) {
    Repair source = repairs.apply(recall.repair());
    return recalled(
        recall,
        recall.choice() == Ruling.Choice.REVIEW
            ? review.apply(Objects.requireNonNull(source.authorityOf(recall.from())))
            : "");
  }

  private List<VerdictLog.Entry> recalled(Ruling.Recall recall, String input) {
    Repair source = repairs.apply(recall.repair());
    boolean all =
        recall.whole() != null
            || recall.choice() == Ruling.Choice.REVIEW
            || source.rulings.get(recall.from()) instanceof Ruling.Amend;
    int order = source.orderNumberOf(recall.from());
    return IntStream.range(recall.from(), recall.to())
        .boxed()
        .flatMap(index -> at(source, index).stream())
        .filter(
            verdict ->
                all
                    || verdict.choice() == Ruling.Choice.KEEP
                    || verdict.choice() == Ruling.Choice.UNDO)
        .map(verdict -> new Ruling.Verdict(verdict.action(), recall.choice(), input, 0))
        .map(verdict -> new VerdictLog.Entry(source.id, order, verdict))
        .toList();
  }

  List<Ruling.Verdict> at(Repair repair, int index) {
    return at(repair, index, _ -> "").stream().map(VerdictLog.Entry::verdict).toList();
  }

  /** Its rulings, with the verdicts after each that stands for some. Decisions replace theirs. */
  List<Ruling> expand(Repair repair) {
    var all = new ArrayList<Ruling>();
    for (int index = 0; index < repair.rulings.size(); index++) {
      Ruling ruling = repair.rulings.get(index);
      if (!(ruling instanceof Ruling.Verdict || ruling instanceof Ruling.Decide)) {
        all.add(ruling);
      }
      all.addAll(at(repair, index));
    }
    return all;
  }

  /**
   * Its rulings, with the first decisions in place of those that stand for them, and no snapshots.
   */
  List<Ruling> show(Repair repair, UnaryOperator<Ruling.Verdict> shown) {
    var all = new ArrayList<Ruling>();
    long chars = 0;
    int unshown = 0;
    for (int index = 0; index < repair.rulings.size(); index++) {
      Ruling ruling = repair.rulings.get(index);
      if (ruling instanceof Ruling.Verdict || ruling instanceof Ruling.Decide) {
        if (all.size() + ruling.verdicts() <= MOST_SHOWN
            && chars < MOST_SHOWN_CHARS
            && unshown == 0) {
          List<Ruling.Verdict> page = at(repair, index);
          page.forEach(verdict -> all.add(shown.apply(verdict).having(null)));
          chars += page.stream().mapToLong(Ruling.Verdict::chars).sum();
        } else {
          unshown += ruling.verdicts();
        }
      } else if (!(ruling instanceof Ruling.Recall)) {
        all.add(ruling);
      }
    }
    if (unshown > 0) {
      all.add(new Ruling.Decide(unshown));
    }
    return all;
  }

  /** A cursor is the place of a ruling, and a place in its page. */
  Reply.Verdicts list(
      Repair repair,
      @Nullable ActionId action,
      Paging paging,
      UnaryOperator<Ruling.Verdict> shown) {
    String cursor = Objects.requireNonNullElse(paging.cursor(), "0.0");
    if (!cursor.matches("[0-9]{1,9}\\.[0-9]{1,9}")) {
      throw new Refusal(Problem.BAD_REQUEST, "The cursor is not one that this listing gave");
    }
    int dot = cursor.indexOf('.');
    int offset = Integer.parseInt(cursor.substring(dot + 1));
    var items = new ArrayList<Reply.Verdicts.Given>();
    var quota = Quota.page(MOST_SEARCHED);
    for (int index = Integer.parseInt(cursor.substring(0, dot));
        index < repair.rulings.size();
        index++, offset = 0) {
      List<Ruling.Verdict> page = at(repair, index);
      for (; offset < page.size(); offset++) {
        if (items.size() == paging.limit() || quota.isSpent()) {
          return new Reply.Verdicts(items, index + "." + offset);
        }
        Ruling.Verdict verdict = page.get(offset);
        quota.spend(verdict.chars());
        if (action == null || action.equals(verdict.action())) {
          items.add(new Reply.Verdicts.Given(shown.apply(verdict), repair.orderOf(index)));
        }
      }
    }
    return new Reply.Verdicts(items, null);
  }
}

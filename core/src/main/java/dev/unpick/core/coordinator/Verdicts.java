package dev.unpick.core.coordinator;

import dev.unpick.core.state.Shelf;
import dev.unpick.core.state.Staging;
import dev.unpick.model.ActionId;
import dev.unpick.model.Quota;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.Reply;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.view.Paging;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A repair's verdicts. Decisions are among its rulings. Amendments are in pages of their own, so
 * that no step of the coordinator handles more than a page of them.
 */
final class Verdicts {
  /** How many a search for one action passes in one query. */
  private static final int MOST_SEARCHED = 25_000;

  /** By its repair, and the place of its {@link Ruling.Amend} among the rulings. */
  private record PageKey(long repair, int ruling) {}

  private final Shelf<PageKey, List<Ruling.Verdict>> pages;

  Verdicts(Staging staging) {
    pages =
        staging.shelf(
            Spaces.CONTROL,
            'p',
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
      if (repair.rulings.get(index) instanceof Ruling.Amend) {
        pages.put(new PageKey(repair.id, index), null);
      }
    }
  }

  /** Those that one of its rulings gives. */
  List<Ruling.Verdict> at(Repair repair, int index) {
    return switch (repair.rulings.get(index)) {
      case Ruling.Verdict verdict -> List.of(verdict);
      case Ruling.Amend _ ->
          Objects.requireNonNullElse(pages.read(new PageKey(repair.id, index)), List.of());
      default -> List.of();
    };
  }

  /** In the order given. */
  Stream<Ruling.Verdict> of(Repair repair) {
    return IntStream.range(0, repair.rulings.size())
        .boxed()
        .flatMap(index -> at(repair, index).stream());
  }

  /** Its rulings, with each page's verdicts after the one that stands for it. */
  List<Ruling> expand(Repair repair) {
    var all = new ArrayList<Ruling>();
    for (int index = 0; index < repair.rulings.size(); index++) {
      all.add(repair.rulings.get(index));
      if (all.getLast() instanceof Ruling.Amend) {
        all.addAll(at(repair, index));
      }
    }
    return all;
  }

  /** A cursor is the place of a ruling, and a place in its page. */
  Reply.Verdicts list(Repair repair, @Nullable ActionId action, Paging paging) {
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
        quota.spend(verdict.input().length());
        if (action == null || action.equals(verdict.action())) {
          items.add(new Reply.Verdicts.Given(verdict, repair.orderOf(index)));
        }
      }
    }
    return new Reply.Verdicts(items, null);
  }
}

package dev.unpick.verify.rules;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.attach.journal.Commit;
import dev.unpick.attach.journal.Edit;
import dev.unpick.attach.journal.Image;
import dev.unpick.attach.journal.Layout;
import dev.unpick.attach.journal.TableRules;
import dev.unpick.model.Hashes;
import dev.unpick.model.Json;
import dev.unpick.model.attach.Objection;
import dev.unpick.model.attach.RowName;
import dev.unpick.model.attach.Sending;
import dev.unpick.model.history.Call;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Each call of a transaction must have the right values of one row that it inserted and left
 * standing. Each such row must have its call, unless it may be an older row under a new key, or
 * somebody is asked about it.
 */
final class SendAudit {
  private final Claims claims;
  private final Consumer<String> faults;
  private Pending open = new Pending();

  /** The parts of one transaction so far. */
  private static final class Pending {
    final World rows = new World();
    final Map<RowName, Layout> inserted = new LinkedHashMap<>();

    /** By digest, how many calls have it. */
    final Map<Long, Integer> calls = new HashMap<>();

    int olderRowsLeft;
    int parts;
    boolean isJudged = true;
    boolean isAsked;
  }

  SendAudit(Claims claims, Consumer<String> faults) {
    this.claims = claims;
    this.faults = faults;
  }

  /** Of its target and its input, however that spells its numbers. */
  static long digest(Call call) {
    var input = new TreeMap<String, String>();
    for (var member : Json.read(call.input(), JsonNode.class).properties()) {
      JsonNode value = member.getValue();
      input.put(member.getKey(), value.isNumber() ? plain(value.asText()) : value.asText());
    }
    return digest(call.service(), call.handler(), input);
  }

  private static long digest(String service, String handler, Map<String, String> input) {
    return Hashes.of(0, service + "." + handler + Json.write(input));
  }

  private static long digest(Layout table, Image row) {
    Sending.Target target = requireNonNull(targetOf(table));
    var input = new TreeMap<String, String>();
    for (Sending.Member member : target.members()) {
      Layout.Column column = Formula.columnOf(table, member.column());
      String value = column == null ? null : row.get(column.slot());
      if (value != null) {
        input.put(
            member.name(),
            switch (member.type()) {
              case TEXT -> value;
              case NUMBER -> plain(value);
              case FLAG -> Boolean.toString(value.equals("t"));
            });
      }
    }
    return digest(target.service(), target.handler(), input);
  }

  private static String plain(String number) {
    try {
      return new BigDecimal(number).stripTrailingZeros().toString();
    } catch (NumberFormatException _) {
      return number;
    }
  }

  private static Sending.@Nullable Target targetOf(Layout table) {
    TableRules rules = table.body().rules();
    return rules == null ? null : rules.send();
  }

  /** Takes the commits in order. */
  void replay(Commit commit) {
    Claims.Claim claim = claims.of(commit.number());
    open.isJudged &=
        commit.part() == open.parts++
            && !commit.isUndo()
            && !claim.cancelled()
            && commit.receipts().isEmpty()
            && claims.canJudge(commit.number());
    open.isAsked |= claim.question().contains(Objection.UNSENT);
    claim.calls().forEach(call -> open.calls.merge(call, 1, Integer::sum));
    for (Edit edit : commit.edits()) {
      boolean sends = targetOf(edit.layout()) != null;
      if (edit.after() == null) {
        boolean mayMove = sends || edit.layout().body().ancestors() != null;
        open.olderRowsLeft += open.inserted.remove(edit.row()) == null && mayMove ? 1 : 0;
      } else if (sends && (edit.before() == null || open.inserted.containsKey(edit.row()))) {
        open.inserted.put(edit.row(), edit.layout());
        open.rows.apply(edit, claim.recast());
      }
    }
    claim.values().forEach(open.rows::set);
    if (commit.last()) {
      if (open.isJudged) {
        judge(commit);
      }
      open = new Pending();
    }
  }

  private void judge(Commit last) {
    var unsent = new ArrayList<String>();
    open.inserted.forEach(
        (row, table) -> {
          long digest = digest(table, requireNonNull(open.rows.get(row)));
          if (open.calls.merge(digest, -1, Integer::sum) < 0) {
            unsent.add(table.name() + " " + row.key());
          }
        });
    if (open.calls.values().stream().anyMatch(spare -> spare > 0)) {
      faults.accept(
          "xid %d makes a call that has the values of no new row of its own".formatted(last.xid()));
    } else if (unsent.size() > open.olderRowsLeft && !open.isAsked) {
      faults.accept(
          "xid %d makes no call for %s, and nobody is asked"
              .formatted(last.xid(), unsent.getFirst()));
    }
  }
}

package dev.unpick.attach.journal;

import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.List;

/**
 * A transaction in the journal, or one part of a large one. For each row, numbers follow the order
 * of its changes.
 *
 * @param micros when the transaction made its last change
 * @param beganMicros when it began, or 0 if that is not known
 * @param labels the names under which it wrote, unless that was only its role
 * @param reaches if it is the adapter's own undo, the earliest number that it was about. Otherwise
 *     0
 * @param unreadable a table of which it changed a row that could not be read, or empty
 * @param visibleMicros for an undo, a time by which it had been committed. 0 if that is not known
 * @param triggered the generations of the tables that only its triggers changed
 * @param seen the rows that its {@linkplain Witness witnesses} showed. For an undo, the keys of the
 *     rows under whose sums it has taken work back
 */
public record Commit(
    long number,
    long xid,
    int part,
    boolean last,
    long micros,
    long beganMicros,
    String role,
    List<String> labels,
    List<String> receipts,
    long reaches,
    String unreadable,
    List<Unsent> unsent,
    long visibleMicros,
    List<Edit> edits,
    List<Long> triggered,
    List<Edit> seen) {

  public boolean isUndo() {
    return reaches != 0;
  }

  Commit without(Spans rows) {
    return new Commit(
        number,
        xid,
        part,
        last,
        micros,
        beganMicros,
        role,
        labels,
        receipts,
        reaches,
        unreadable,
        unsent,
        visibleMicros,
        rows.restOf(this),
        triggered,
        seen.stream()
            .filter(it -> !rows.has(it.row(), Spans.Spot.after(this, edits.size())))
            .filter(it -> !(isUndo() && rows.keys().contains(it.row())))
            .toList());
  }

  void write(Encoder out) {
    out.number(number)
        .number(xid)
        .count(part)
        .flag(last)
        .number(micros)
        .number(beganMicros)
        .text(role);
    out.list(labels, Encoder::text).list(receipts, Encoder::text).number(reaches).text(unreadable);
    out.list(unsent, (to, it) -> it.write(to)).number(visibleMicros);
    out.list(edits, (to, edit) -> edit.write(to)).list(triggered, Encoder::number);
    out.list(seen, (to, row) -> row.write(to));
  }

  static Commit read(Decoder in, Layouts layouts, int format) {
    return new Commit(
        in.number(),
        in.number(),
        in.count(),
        in.flag(),
        in.number(),
        format == 1 ? 0 : in.number(),
        in.text(),
        in.list(Decoder::text),
        in.list(Decoder::text),
        in.number(),
        in.text(),
        format < 5 ? List.of() : in.list(from -> Unsent.read(from, layouts)),
        format < 5 ? 0 : in.number(),
        in.list(from -> Edit.read(from, layouts, format)),
        format < 4 ? List.of() : in.list(Decoder::number),
        format < 4 ? List.of() : in.list(from -> Edit.read(from, layouts, format)));
  }
}

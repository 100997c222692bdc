package dev.unpick.core.dependents;

import dev.unpick.core.dependents.DependentSearch.Cursor;
import dev.unpick.core.dependents.SearchState.Page;
import dev.unpick.model.api.Lead;
import dev.unpick.model.api.Lead.Source;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;

/** The binary forms of what a review stores and sends. */
final class SearchCodec {
  static final Codec<Lead> LEAD = new Codec<>(SearchCodec::writeLead, SearchCodec::readLead);

  static final Codec<Page> PAGE =
      new Codec<>(
          (out, page) ->
              out.list(page.marks(), SearchCodec::writeMark)
                  .count(page.done())
                  .list(page.added(), SearchCodec::writeTask)
                  .optional(page.cursor(), (o, at) -> o.position(at.position()).text(at.effect())),
          in ->
              new Page(
                  in.list(SearchCodec::readMark),
                  in.count(),
                  in.list(SearchCodec::readTask),
                  in.optional(i -> new Cursor(i.position(), i.text()))));

  private SearchCodec() {}

  static Encoder writeSource(Encoder out, Source source) {
    return out.text(source.id()).flag(source.left()).flag(source.callsOnly());
  }

  static Source readSource(Decoder in) {
    return new Source(in.text(), in.flag(), in.flag());
  }

  private static void writeLead(Encoder out, Lead lead) {
    writeSource(out.count(lead.partition()), lead.source());
    switch (lead) {
      case Lead.LiveCall it -> out.number(0).position(it.parent()).signed(it.index());
      case Lead.ReplayedCall it -> out.number(1).position(it.name());
      case Lead.Parent it ->
          out.number(2).position(it.position()).text(it.service()).text(it.handler());
      case Lead.LookUps it ->
          out.number(3)
              .count(it.owner())
              .row(it.row())
              .mask(it.cells())
              .position(it.from())
              .position(it.until());
    }
  }

  private static Lead readLead(Decoder in) {
    int to = in.count();
    Source source = readSource(in);
    int tag = in.count();
    return switch (tag) {
      case 0 -> new Lead.LiveCall(to, source, in.position(), Math.toIntExact(in.signed()));
      case 1 -> new Lead.ReplayedCall(to, source, in.position());
      case 2 -> new Lead.Parent(to, source, in.position(), in.text(), in.text());
      case 3 ->
          new Lead.LookUps(
              to, source, in.count(), in.row(), in.mask(), in.position(), in.position());
      default -> throw Decoder.unknown("lead", tag);
    };
  }

  private static void writeTask(Encoder out, Task task) {
    switch (task) {
      case Task.Follow it -> writeLead(out.number(0), it.lead());
      case Task.Visit it -> writeSource(out.number(1).position(it.action()), it.source());
      case Task.NextSets it -> {
        out.number(2).row(it.row()).mask(it.cells());
        out.map(it.swings(), Encoder::count, Encoder::signed);
        writeSource(out.position(it.from()).position(it.after()), it.source());
      }
      case Task.Scans it ->
          writeSource(out.number(3).row(it.row()).position(it.from()), it.source());
      case Task.Reader it -> {
        writeSpan(out.number(4), it.span()).position(it.action()).position(it.end());
        writeSought(out, it.sought());
        writeSource(out, it.source());
      }
    }
  }

  private static Task readTask(Decoder in) {
    int tag = in.count();
    return switch (tag) {
      case 0 -> new Task.Follow(readLead(in));
      case 1 -> new Task.Visit(in.position(), readSource(in));
      case 2 ->
          new Task.NextSets(
              in.row(),
              in.mask(),
              in.map(Decoder::count, Decoder::signed),
              in.position(),
              in.position(),
              readSource(in));
      case 3 -> new Task.Scans(in.row(), in.position(), readSource(in));
      case 4 ->
          new Task.Reader(
              readSpan(in), in.position(), in.position(), readSought(in), readSource(in));
      default -> throw Decoder.unknown("task of a search", tag);
    };
  }

  private static void writeSought(Encoder out, Task.Sought sought) {
    switch (sought) {
      case Task.RowRead it -> out.number(0).row(it.row()).mask(it.cells());
      case Task.LookUp it -> writeLead(out.number(1), it.lead());
      case Task.Scan it -> out.number(2).signed(it.table());
      case Task.Guard it -> out.number(3).row(it.row()).count(it.cell());
    }
  }

  private static Task.Sought readSought(Decoder in) {
    int tag = in.count();
    return switch (tag) {
      case 0 -> new Task.RowRead(in.row(), in.mask());
      case 1 -> new Task.LookUp((Lead.LookUps) readLead(in));
      case 2 -> new Task.Scan(Math.toIntExact(in.signed()));
      case 3 -> new Task.Guard(in.row(), in.count());
      default -> throw Decoder.unknown("sought read", tag);
    };
  }

  private static void writeMark(Encoder out, Mark mark) {
    switch (mark) {
      case Mark.Visited it ->
          out.number(0).position(it.position()).flag(it.left()).flag(it.callsOnly());
      case Mark.Searched it -> writeSpan(out.number(1), it.span()).position(it.from());
      case Mark.Swing(Mark.Counter counter, var from, long size) ->
          out.number(2)
              .row(counter.row())
              .count(counter.cell())
              .position(counter.until())
              .position(from)
              .signed(size);
    }
  }

  private static Mark readMark(Decoder in) {
    int tag = in.count();
    return switch (tag) {
      case 0 -> new Mark.Visited(in.position(), in.flag(), in.flag());
      case 1 -> new Mark.Searched(readSpan(in), in.position());
      case 2 ->
          new Mark.Swing(
              new Mark.Counter(in.row(), in.count(), in.position()), in.position(), in.signed());
      default -> throw Decoder.unknown("mark of a search", tag);
    };
  }

  private static Encoder writeSpan(Encoder out, Mark.Span span) {
    return out.fixed(span.term())
        .mask(span.mask())
        .mask(span.cells())
        .position(span.until())
        .flag(span.left());
  }

  private static Mark.Span readSpan(Decoder in) {
    return new Mark.Span(in.fixed(), in.mask(), in.mask(), in.position(), in.flag());
  }
}

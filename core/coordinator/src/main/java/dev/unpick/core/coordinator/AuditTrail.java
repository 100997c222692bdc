package dev.unpick.core.coordinator;

import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Hashes;
import dev.unpick.model.Json;
import dev.unpick.model.api.AuditCommand;
import dev.unpick.model.api.AuditEntry;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Reply;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What operators did outside any repair. Like repairs, its entries are kept for ever. */
final class AuditTrail {
  private static final int MAX_LISTED = 1000;
  private static final int MAX_VERIFICATIONS = 100;

  private final Register<Long> count;
  private final StateTable<Long, AuditEntry> entries;
  private final StateTable<Long, Long> numbersByOrder;

  /** By repair, the numbers of its latest, newest first. */
  private final StateTable<Long, List<Long>> verifications;

  AuditTrail(Staging staging) {
    count = staging.register(Spaces.META, Tables.Meta.AUDIT_COUNT, Codec.NUMBER, 0L);
    entries =
        staging.table(
            Spaces.CONTROL,
            Tables.Control.AUDIT_ENTRIES,
            AuditTrail::key,
            Codec.json(AuditEntry.class));
    numbersByOrder =
        staging.table(Spaces.CONTROL, Tables.Control.AUDIT_BY_ORDER, AuditTrail::key, Codec.NUMBER);
    verifications =
        staging.table(Spaces.CONTROL, Tables.Control.VERIFICATIONS, AuditTrail::key, Codec.NUMBERS);
  }

  Reply submit(AuditCommand command, long now) {
    return new Reply.Audit(
        switch (command) {
          case AuditCommand.Note note -> List.of(add(note, now));
          case AuditCommand.Admit _ -> throw new IllegalArgumentException("It is no entry");
          case AuditCommand.NoteVerification note -> List.of(addVerification(note, now));
          case AuditCommand.NameAccount naming ->
              List.of(new AccountNames(this, numbersByOrder).name(naming, now));
          case AuditCommand.ListVerifications(long repair) ->
              verificationsOf(repair).map(this::entry).toList();
          case AuditCommand.ListEntries(long before, int limit) ->
              LongStream.iterate(Math.clamp(before, 1, count.get() + 1) - 1, n -> n > 0, n -> n - 1)
                  .limit(Math.clamp(limit, 0, MAX_LISTED))
                  .mapToObj(this::entry)
                  .toList();
        });
  }

  /** Null unless the author's key has added the same entry. */
  @Nullable Long numberOf(AuditCommand.Note note) {
    return note.author().idempotencyKey().isEmpty() ? null : numbersByOrder.get(hashOf(note));
  }

  private static long hashOf(AuditCommand.Note note) {
    return Hashes.of(0, Json.write(note));
  }

  AuditEntry add(AuditCommand.Note note, long now) {
    Control.Author author = note.author();
    Long earlier = numberOf(note);
    if (earlier != null) {
      return entry(earlier);
    }
    long number = count.get() + 1;
    count.set(number);
    numbersByOrder.put(hashOf(note), number);
    entries.put(
        number,
        new AuditEntry(
            number, now, author.principal(), note.action(), note.detail(), author.reason()));
    return entry(number);
  }

  private AuditEntry addVerification(AuditCommand.NoteVerification note, long now) {
    AuditEntry entry = add(new AuditCommand.Note(note.author(), "verify", note.detail()), now);
    verifications.put(
        note.repair(),
        Stream.concat(Stream.of(entry.number()), verificationsOf(note.repair()))
            .distinct()
            .limit(MAX_VERIFICATIONS)
            .toList());
    return entry;
  }

  private Stream<Long> verificationsOf(long repair) {
    return Objects.requireNonNullElse(verifications.get(repair), List.<Long>of()).stream();
  }

  long size() {
    return count.get();
  }

  /** It holds one entry at a time. */
  void forEach(Consumer<AuditEntry> visitor) {
    for (long number = 1; number <= count.get(); number++) {
      visitor.accept(Objects.requireNonNull(entries.read(number)));
    }
  }

  AuditEntry entry(long number) {
    return Objects.requireNonNull(entries.get(number));
  }

  private static byte[] key(long number) {
    return Keys.of(number);
  }
}

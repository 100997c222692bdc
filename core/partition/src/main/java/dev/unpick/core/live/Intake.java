package dev.unpick.core.live;

import dev.unpick.core.exec.Edits;
import dev.unpick.core.exec.Program;
import dev.unpick.core.partition.Parts;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.Cells;
import dev.unpick.model.Deployment;
import dev.unpick.model.Hashes;
import dev.unpick.model.Json;
import dev.unpick.model.Limits;
import dev.unpick.model.RowRef;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.IdempotencyKeys;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Bundle;
import dev.unpick.model.history.EditInput;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Revised;
import dev.unpick.sdk.Handler;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns a client's write into a task, if it is within the limits and fits its service. */
final class Intake {
  private static final long RECEIPT_LIFETIME_MICROS = Limits.RECEIPT_LIFETIME.toNanos() / 1000;

  private final Parts parts;

  /** A write, with the handler and the input that its action would record. */
  record Arrival(Command.Write write, String handler, String input) {
    static Arrival of(Command.Write write) {
      return switch (write) {
        case Command.Invoke invoke -> new Arrival(write, invoke.handler(), invoke.input());
        case Command.Edit edit -> new Arrival(write, Action.EDIT, Json.write(edit.edit()));
      };
    }

    boolean isQuery() {
      return write instanceof Command.Invoke invoke && invoke.query();
    }

    Origin.Request origin() {
      String key = IdempotencyKeys.unquoted(write.idempotencyKey());
      int fingerprint = key.isEmpty() ? 0 : (int) Hashes.of(Hashes.of(0, handler), input);
      boolean isSave = write instanceof Command.Edit it && it.edit().kind() == EditInput.Kind.SAVE;
      Command.Posting posting = write instanceof Command.Invoke invoke ? invoke.posting() : null;
      return new Origin.Request(
          write.caller().principal(),
          write.caller().via(),
          key,
          fingerprint,
          isSave && !key.isEmpty() ? Repeats.digest(input) : "",
          posting == null ? null : posting.sender());
    }
  }

  Intake(Parts parts) {
    this.parts = parts;
  }

  /** Throws a {@link Refusal} if the write cannot run. */
  Runner.Task prepare(Origin origin, Arrival arrival, long now) {
    checkLimits(arrival.write(), arrival.input(), now);
    try {
      return switch (arrival.write()) {
        case Command.Invoke invoke when invoke.handler().equals(Action.CITE) ->
            bundle(origin, invoke);
        case Command.Invoke invoke ->
            Objects.requireNonNullElseGet(
                posting(origin, invoke),
                () -> parts.deployments().inActive(release -> prepare(origin, invoke, release)));
        case Command.Edit edit ->
            parts
                .deployments()
                .inActive(release -> prepare(origin, edit, arrival.input(), release));
      };
    } catch (IllegalArgumentException e) {
      throw new Refusal(Problem.BAD_REQUEST, String.valueOf(e.getMessage()));
    }
  }

  private void checkLimits(Command.Write write, String input, long now) {
    if (input.length() > Limits.INPUT_CHARS
        || write.idempotencyKey().length() > Limits.KEY_CHARS
        || write.receipts().size() > Limits.RECEIPTS) {
      throw new Refusal(
          Problem.TOO_LARGE,
          "A request has at most %d characters of input, %d of idempotency key, and %d receipts"
              .formatted(Limits.INPUT_CHARS, Limits.KEY_CHARS, Limits.RECEIPTS));
    }
    List<Receipt> receipts = write.receipts();
    if (!receipts.isEmpty()) {
      checkReceipts(receipts, Math.max(now, parts.clock().read()) - RECEIPT_LIFETIME_MICROS);
    }
  }

  private void checkReceipts(List<Receipt> receipts, long oldest) {
    List<Reply.Stale> expired =
        IntStream.range(0, receipts.size())
            .filter(
                index -> receipts.get(index).clock() < oldest && !receipts.get(index).isOvertaken())
            .mapToObj(index -> new Reply.Stale(index, null))
            .toList();
    if (!expired.isEmpty()) {
      String why =
          receipts.contains(Receipt.UNVERIFIED)
              ? Receipt.WHY_UNVERIFIED
              : "A receipt lasts " + Limits.RECEIPT_LIFETIME.toHours() + " hours. Read again";
      throw new Refusal(Reply.refuse(Problem.STALE_RECEIPT, why).naming(expired));
    }
    for (Receipt receipt : receipts) {
      if (!parts.catalog().hasTable(receipt.partition(), receipt.row().table())) {
        throw new Refusal(
            Problem.UNAVAILABLE,
            "A receipt is for a table that this node has not loaded yet. If its release was rolled"
                + " back, begin a new session, or give the command line --forget-reads");
      }
    }
  }

  private Runner.Task prepare(Origin origin, Command.Invoke invoke, Catalog release) {
    Handler<?> handler = release.ofPartition(parts.id()).latest(invoke.handler());
    if (handler == null) {
      throw new Refusal(
          Problem.NOT_FOUND, parts.service().name() + " has no handler " + invoke.handler());
    }
    if (handler.isInternal() && !invoke.caller().equals(Caller.EFFECTS)) {
      throw new Refusal(
          Problem.FORBIDDEN, handler.endpoint() + " is internal: only services call it");
    }
    if (invoke.query() && !handler.isReadOnly()) {
      throw new Refusal(
          Problem.UNAVAILABLE, handler.endpoint() + " is not read-only in the code that is active");
    }
    return task(origin, invoke, parts.executor().bind(release, handler, invoke.input()));
  }

  private Runner.Task bundle(Origin origin, Command.Invoke invoke) {
    String named = Limits.checkRowKey(Json.read(invoke.input(), Bundle.class).key());
    String key = RowRef.partitionKey(parts.requireOwn(named));
    return new Runner.Task(
        origin, key, Action.CITE, 1, invoke.input(), new Program.Cite(), invoke.receipts());
  }

  /** Null unless it is a posting that some version takes. */
  private Runner.@Nullable Task posting(Origin origin, Command.Invoke invoke) {
    Command.Posting posting = invoke.posting();
    Program.Handled<?> taker =
        posting == null
            ? null
            : parts.code().forPosting(invoke.handler(), invoke.input(), posting.clock());
    if (posting == null || taker == null) {
      return null;
    }
    Runner.Task task = task(origin, invoke, taker).postedAs(posting);
    for (String key : posting.amends()) {
      Revised amended = postedUnder(key);
      if (amended != null && amended.isChangedByHand()) {
        return task.running(
            new Program.Broken(
                "A person has undone or changed the posting %s, which this would take back in full"
                    .formatted(new ActionId(parts.id(), amended.action().position()))));
      }
    }
    return task;
  }

  private @Nullable Revised postedUnder(String key) {
    Action posted = Repeats.first(parts.history(), Caller.EFFECTS.principal(), key, 0);
    return posted == null ? null : parts.history().get(posted.position());
  }

  /** Releases before 0.4.0 allowed that. */
  private Runner.Task task(Origin origin, Command.Invoke invoke, Program.Handled<?> program) {
    String key = parts.requireOwn(parts.executor().keyOf(program));
    return new Runner.Task(
        origin,
        key,
        invoke.handler(),
        program.handler().version(),
        invoke.input(),
        program,
        program.handler().ignoresReceipts() ? List.of() : invoke.receipts());
  }

  private Runner.Task prepare(Origin origin, Command.Edit command, String input, Catalog release) {
    Deployment service = release.ofPartition(parts.id());
    Program.Edit edit = Edits.compile(release, parts.id(), command.edit());
    Edits.checkAllowed(edit);
    Edits.checkDecimals(edit);
    String key = RowRef.partitionKey(parts.requireOwn(edit.key()));
    if (edit.kind() != EditInput.Kind.SAVE) {
      return new Runner.Task(origin, key, Action.EDIT, 1, input, edit, command.receipts());
    }
    var row = new RowRef(service.tableNumberOrThrow(edit.table().name()), edit.key());
    List<Receipt> reads =
        sinceLastAbsence(
            command.receipts().stream()
                .filter(receipt -> receipt.partition() == parts.id() && receipt.row().equals(row))
                .toList());
    List<Cells> left =
        command.left().stream()
            .map(
                fields -> new EditInput(edit.kind(), edit.table().name(), edit.key(), fields, null))
            .map(earlier -> Edits.compile(release, parts.id(), earlier).values())
            .toList();
    EditInput narrowed = Edits.narrow(edit, reads, left, command.reread());
    return new Runner.Task(
        origin,
        key,
        Action.EDIT,
        1,
        Json.write(narrowed),
        Edits.compile(release, parts.id(), narrowed),
        command.receipts());
  }

  /** What was read before a row was seen deleted is no copy of the row that has its key now. */
  private static List<Receipt> sinceLastAbsence(List<Receipt> reads) {
    long absent =
        reads.stream()
            .filter(it -> !it.values().exists())
            .mapToLong(Receipt::clock)
            .max()
            .orElse(0);
    return reads.stream().filter(it -> it.values().exists() && it.clock() >= absent).toList();
  }
}

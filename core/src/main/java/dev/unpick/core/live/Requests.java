package dev.unpick.core.live;

import dev.unpick.core.exec.Edits;
import dev.unpick.core.exec.Program;
import dev.unpick.core.history.Terms;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.repair.Repairs;
import dev.unpick.model.ActionId;
import dev.unpick.model.Cells;
import dev.unpick.model.Hashes;
import dev.unpick.model.Json;
import dev.unpick.model.Limits;
import dev.unpick.model.RowRef;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.EditInput;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Run;
import dev.unpick.sdk.Handler;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Clients' writes: checks each, answers a repeated one from history, and runs the rest. */
public final class Requests {
  private static final int MAX_WAITING = 50_000;
  private static final long PATIENCE_MICROS = 2_000_000;
  private static final long KEY_LIFETIME_MICROS = Limits.IDEMPOTENCY_LIFETIME.toNanos() / 1000;
  private static final long RECEIPT_LIFETIME_MICROS = Limits.RECEIPT_LIFETIME.toNanos() / 1000;

  private final Parts parts;
  private final Repairs repairs;
  private final Lookups lookups;
  private final Runner runner;
  private final Predicate<String> isBlocked;

  /** Those that wait for a look-up, oldest first. */
  private final Set<Pending> waiting = new LinkedHashSet<>();

  private final class Pending {
    final long ticket;
    final long deadline;
    final Origin.Request origin;
    final Runner.Task task;
    final Lookups.Reader reader = lookups.new Reader(now -> attempt(this, now));

    Pending(long ticket, long deadline, Origin.Request origin, Runner.Task task) {
      this.ticket = ticket;
      this.deadline = deadline;
      this.origin = origin;
      this.task = task;
    }
  }

  public Requests(
      Parts parts, Repairs repairs, Lookups lookups, Runner runner, Predicate<String> isBlocked) {
    this.parts = parts;
    this.repairs = repairs;
    this.lookups = lookups;
    this.runner = runner;
    this.isBlocked = isBlocked;
  }

  public void submit(long ticket, Command.Write write, long now) {
    String input =
        write instanceof Command.Invoke invoke
            ? invoke.input()
            : Json.write(((Command.Edit) write).edit());
    Reply refusal = checkLimits(write, input, now);
    Runner.Task task = null;
    String handler = write instanceof Command.Invoke invoke ? invoke.handler() : Action.EDIT;
    int fingerprint =
        write.idempotencyKey().isEmpty() ? 0 : (int) Hashes.of(Hashes.of(0, handler), input);
    var origin =
        new Origin.Request(
            write.caller().principal(), write.caller().via(), write.idempotencyKey(), fingerprint);
    if (refusal == null) {
      try {
        task =
            switch (write) {
              case Command.Invoke invoke -> prepare(origin, invoke);
              case Command.Edit edit -> prepare(origin, edit, input);
            };
      } catch (Refusal e) {
        refusal = e.refusal();
      } catch (IllegalArgumentException e) {
        refusal = Reply.refuse(Problem.BAD_REQUEST, String.valueOf(e.getMessage()));
      }
    }
    if (task == null) {
      // What was once accepted keeps its answer, even if a deployment has since changed the rules.
      parts
          .post()
          .respond(ticket, Objects.requireNonNullElse(firstAnswer(origin, null, now), refusal));
      return;
    }
    write.receipts().forEach(receipt -> parts.clock().advance(receipt.clock()));
    attempt(new Pending(ticket, now + PATIENCE_MICROS, origin, task), now);
  }

  private @Nullable Reply checkLimits(Command.Write write, String input, long now) {
    if (input.length() > Limits.INPUT_CHARS
        || write.idempotencyKey().length() > Limits.KEY_CHARS
        || write.receipts().size() > Limits.RECEIPTS) {
      return Reply.refuse(
          Problem.TOO_LARGE,
          "A request has at most %d characters of input, %d of idempotency key, and %d receipts"
              .formatted(Limits.INPUT_CHARS, Limits.KEY_CHARS, Limits.RECEIPTS));
    }
    for (Receipt receipt : write.receipts()) {
      if (Math.max(now, parts.clock().read()) - receipt.clock() > RECEIPT_LIFETIME_MICROS) {
        return Reply.refuse(
            Problem.STALE_RECEIPT,
            "A receipt lasts " + Limits.RECEIPT_LIFETIME.toHours() + " hours. Read again");
      }
      if (!parts.catalog().hasTable(receipt.partition(), receipt.row().table())) {
        return Reply.refuse(
            Problem.UNAVAILABLE, "A receipt is for a table that this node has not loaded yet");
      }
    }
    return waiting.size() < MAX_WAITING
        ? null
        : Reply.refuse(Problem.OVERLOADED, "Too many requests are waiting for look-ups");
  }

  private Runner.Task prepare(Origin origin, Command.Invoke invoke) {
    Handler<?> handler = parts.service().latest(invoke.handler());
    if (handler == null) {
      throw new Refusal(
          Problem.NOT_FOUND, parts.service().name() + " has no handler " + invoke.handler());
    }
    if (handler.isInternal() && !invoke.caller().equals(Caller.EFFECTS)) {
      throw new Refusal(
          Problem.FORBIDDEN, handler.endpoint() + " is only for other services to call");
    }
    Program.Handled<?> program = parts.executor().bind(handler, invoke.input());
    String key = parts.requireOwn(parts.executor().keyOf(program));
    return new Runner.Task(
        origin,
        key,
        invoke.handler(),
        handler.version(),
        invoke.input(),
        program,
        invoke.receipts(),
        false);
  }

  private Runner.Task prepare(Origin origin, Command.Edit command, String input) {
    Program.Edit edit = Edits.compile(parts.service(), command.edit());
    String key = RowRef.partitionKey(parts.requireOwn(edit.key()));
    if (edit.kind() != EditInput.Kind.SAVE) {
      return new Runner.Task(origin, key, Action.EDIT, 1, input, edit, command.receipts(), false);
    }
    var row = new RowRef(parts.service().tableNumberOrThrow(edit.table().name()), edit.key());
    Receipt read =
        command.receipts().stream()
            .filter(
                receipt ->
                    receipt.partition() == parts.id()
                        && receipt.row().equals(row)
                        && receipt.values().exists())
            .max(Comparator.comparingLong(Receipt::clock))
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "Saving a whole row needs the receipt from reading it"));
    EditInput narrowed = Edits.narrow(edit, read);
    return new Runner.Task(
        origin,
        key,
        Action.EDIT,
        1,
        Json.write(narrowed),
        Edits.compile(parts.service(), narrowed),
        command.receipts(),
        false);
  }

  /**
   * Everything is checked again after each wait, when a twin may have run or a revocation arrived.
   */
  private void attempt(Pending request, long now) {
    Reply reply = firstAnswer(request.origin, request.task, now);
    if (reply == null
        && (isBlocked.test(request.origin.principal())
            || request.origin.via().stream().anyMatch(isBlocked))) {
      reply = Reply.refuse(Problem.REVOKED, request.origin.principal() + " is revoked");
    }
    if (reply == null) {
      reply =
          switch (runner.run(request.task, request.reader, now)) {
            case Runner.Committed(Action action) -> answer(action, false);
            case Runner.Refused refused -> Reply.refuse(refused.problem(), refused.detail());
            case Runner.Fetching _ -> null;
          };
    }
    if (reply == null) {
      waiting.add(request);
    } else {
      request.reader.abandon();
      waiting.remove(request);
      parts.post().respond(request.ticket, reply);
    }
  }

  private @Nullable Reply firstAnswer(
      Origin.Request request, Runner.@Nullable Task task, long now) {
    String key = request.idempotencyKey();
    Action first =
        key.isEmpty()
            ? null
            : parts
                .history()
                .findLive(
                    Terms.idempotency(request.principal(), key),
                    Math.max(0, now - KEY_LIFETIME_MICROS),
                    action ->
                        action.origin() instanceof Origin.Request earlier
                            && earlier.idempotencyKey().equals(key)
                            && earlier.principal().equals(request.principal()));
    if (first == null) {
      return null;
    }
    return ((Origin.Request) first.origin()).fingerprint() == request.fingerprint()
            || (task != null && isRetyped(first, task))
        ? answer(first, true)
        : Reply.refuse(Problem.KEY_REUSED, "This idempotency key was used for a different request");
  }

  /**
   * A model that retries writes its input afresh. If that were refused, it would take a new key.
   */
  private static boolean isRetyped(Action first, Runner.Task task) {
    String recorded = first.run().input();
    return first.handler().equals(task.handler())
        && !recorded.isEmpty()
        && Json.canonical(recorded).equals(Json.canonical(task.input()));
  }

  /** A repeated answer may have been overtaken by a repair, so its receipt is always checked. */
  private Reply answer(Action action, boolean repeated) {
    Run run = action.run();
    var id = new ActionId(parts.id(), action.position());
    if (!run.isDone()) {
      return new Reply.Refused(
          run.status() == Run.Status.REJECTED ? Problem.REJECTED : Problem.HANDLER_FAILED,
          run.answer(),
          id);
    }
    Receipt receipt =
        run.answer().isEmpty()
            ? null
            : new Receipt(
                parts.id(),
                RowRef.answerOf(action.position()),
                action.position().clock(),
                Cells.bit(1),
                run.answerCells(),
                repairs.standing().lastDone(),
                repeated);
    return new Reply.Done(id, run.answer(), receipt);
  }

  /** Gives up on requests whose look-ups have had no answer. */
  public void tick(long now) {
    for (var oldest = waiting.iterator(); oldest.hasNext(); ) {
      Pending request = oldest.next();
      if (request.deadline > now) {
        return;
      }
      oldest.remove();
      request.reader.abandon();
      parts
          .post()
          .respond(
              request.ticket,
              Reply.refuse(
                  Problem.UNAVAILABLE, "A partition that this request reads has not answered"));
    }
  }
}

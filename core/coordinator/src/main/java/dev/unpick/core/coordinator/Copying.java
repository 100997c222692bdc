package dev.unpick.core.coordinator;

import dev.unpick.core.Output;
import dev.unpick.core.Ready;
import dev.unpick.core.books.BookMessage;
import dev.unpick.core.books.EarlyOrder;
import dev.unpick.core.link.Envelope;
import dev.unpick.core.link.Frame;
import dev.unpick.core.link.Outputs;
import dev.unpick.core.state.Staging;
import dev.unpick.model.api.AuditCommand;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.ErasureCommand;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.ReadSetCommand;
import dev.unpick.model.api.Reply;
import dev.unpick.model.api.RestoreCommand;
import dev.unpick.model.api.WebhookCommand;
import dev.unpick.model.store.Batch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Holds back the answers to orders, and all messages, until partitions have copies of the pages
 * that they rest on. So a resumed coordinator can get back all that anybody has acted on. Only
 * while no partition is up is an order confirmed without a copy. See journal/pages.md.
 */
final class Copying {
  /** Orders are refused once partitions speak, but none has taken a page for this long. */
  private static final long PATIENCE_MICROS = 5_000_000;

  /** Further messages are dropped, and are repeated as lost ones are. */
  private static final long MOST_HELD_BYTES = 32 << 20;

  private static final Reply UNCOPIED =
      Reply.refuse(
          Problem.UNAVAILABLE,
          "The order is saved, but no partition has taken a copy of it yet. Repeat it with the"
              + " same idempotency key to see its result");

  private record Message(long place, Output.Send send) {}

  private record Answer(long place, Output.Respond respond, boolean needsBarrier) {}

  private final Staging staging;
  private final Outputs post;
  private final Listening listening;
  private final UncopiedPages pages;
  private final Keepers keepers;
  private final Reports reports;
  private final long tenure;
  private final HeldBlocks blocks = new HeldBlocks();

  /** The tickets of this drain whose answers confirm nothing of the books. */
  private final Set<Long> questions = new HashSet<>();

  private final ArrayDeque<Message> messages = new ArrayDeque<>();
  private final ArrayDeque<Answer> answers = new ArrayDeque<>();
  private long heldBytes;
  private long heardAt;
  private long advancedAt;

  Copying(Staging staging, Outputs post, Reports reports, long tenure, long restore, long now) {
    this.staging = staging;
    this.post = post;
    this.reports = reports;
    this.tenure = tenure;
    listening = reports.listening();
    pages = new UncopiedPages(staging.store(), tenure, restore);
    keepers = new Keepers(pages, reports.partitions().size());
    heardAt = now;
    advancedAt = now;
  }

  /** The command's answer must be in the next drain. */
  void expect(long ticket, Command command) {
    if (!isOrder(command)) {
      questions.add(ticket);
    }
  }

  /** An order has just blocked some agents, in this version of the revocation log. */
  void noteBlock(Control.Revoke order, long version, long now) {
    var logged = new EarlyOrder.Logged(tenure, version);
    blocks.add(new EarlyOrder(0, now, List.of(), order.asGiven(), logged));
  }

  private static boolean isOrder(Command command) {
    return switch (command) {
      case ReadSetCommand _, Command.SaveTopology _, WebhookCommand.SaveWebhook _ -> false;
      case Query _,
          Command.Vouch _,
          Command.ListVerdicts _,
          Control.Show _,
          Control.ListRepairs _,
          AuditCommand.Admit _,
          AuditCommand.ListEntries _,
          AuditCommand.ListVerifications _,
          ErasureCommand.ListErasures _,
          ErasureCommand.ListOpen _,
          RestoreCommand.ShowRestore _,
          WebhookCommand.ListWebhooks _ ->
          false;
      default -> true;
    };
  }

  /** See {@link Keepers#hear}. */
  void hear(int partition, String node, long now) {
    heardAt = listening.at(now);
    keepers.hear(partition, node, heardAt);
  }

  /** Call it for each message, whatever its stamps are. */
  void take(Envelope envelope, String node, long now) {
    for (Frame frame : envelope.frames()) {
      if (frame instanceof Frame.Books(BookMessage.Kept word)) {
        keepers.take(envelope.from(), word);
      }
    }
    hear(envelope.from(), node, now);
  }

  /** See {@link UncopiedPages#nextPlace}. */
  long nextPlace() {
    return pages.nextPlace();
  }

  void committed(long batch) {
    pages.committed(batch);
  }

  /**
   * Seals the open batch, and returns it with all that may leave once it is committed.
   *
   * @param stamp closes the messages in the post, and changes nothing in the store
   */
  Ready drain(long lineage, Runnable stamp, long now) {
    long copied = pages.copiedThrough();
    keepers.count(listening.at(now));
    advancedAt = pages.isEmpty() || pages.copiedThrough() > copied ? now : advancedAt;
    long named = staging.reliedBatch();
    Batch batch = staging.seal();
    if (batch != null) {
      batch = pages.add(batch, batch.id() == named, lineage, now);
    }
    var leaving = new ArrayList<>(keepers.send(post, lineage, listening.at(now)));
    leaving.addAll(blocks.send(pages, reports.partitions(), now));
    releaseMessages(leaving);
    stamp.run();
    Ready made = post.drain(batch);
    boolean needsBarrier = made.needsBarrier() && !questions.isEmpty();
    for (Output output : made.outputs()) {
      if (output instanceof Output.Respond respond && !questions.contains(respond.ticket())) {
        answers.add(new Answer(pages.end(), respond, made.needsBarrier()));
      } else if (output instanceof Output.Send send
          && !pages.isEmpty()
          && !keepers.hasAll(send.group())) {
        hold(send);
      } else {
        leaving.add(output);
      }
    }
    questions.clear();
    needsBarrier |= releaseAnswers(leaving, now);
    return new Ready(batch, leaving, needsBarrier && batch == null);
  }

  private void hold(Output.Send send) {
    if (heldBytes < MOST_HELD_BYTES) {
      heldBytes += send.message().length;
      messages.add(new Message(pages.end(), send));
    }
  }

  private void releaseMessages(List<Output> leaving) {
    while (!messages.isEmpty() && messages.element().place <= pages.copiedThrough()) {
      heldBytes -= messages.element().send.message().length;
      leaving.add(messages.remove().send);
    }
  }

  /** Returns whether any needs a barrier. One after a later drain vouches for it just as well. */
  private boolean releaseAnswers(List<Output> leaving, long now) {
    // An agent must be revocable while every service is down.
    boolean isAlone = listening.at(now) - heardAt > Reports.SILENT_MICROS;
    advancedAt = isAlone ? now : advancedAt;
    boolean isStuck = Math.abs(now - advancedAt) >= PATIENCE_MICROS;
    boolean needsBarrier = false;
    while (!answers.isEmpty()) {
      Answer answer = answers.element();
      boolean stands = isAlone || answer.place <= pages.copiedThrough();
      if (!stands && !isStuck) {
        break;
      }
      answers.remove();
      needsBarrier |= answer.needsBarrier;
      leaving.add(
          stands || answer.respond.reply() instanceof Reply.Refused
              ? answer.respond
              : new Output.Respond(answer.respond.ticket(), UNCOPIED));
    }
    return needsBarrier;
  }
}

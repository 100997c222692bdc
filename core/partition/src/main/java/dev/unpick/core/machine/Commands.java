package dev.unpick.core.machine;

import dev.unpick.core.link.Posting;
import dev.unpick.core.live.Inbox;
import dev.unpick.core.live.Reading;
import dev.unpick.core.live.Reported;
import dev.unpick.core.live.Requests;
import dev.unpick.core.loss.LastRestore;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.partition.SentPostings;
import dev.unpick.core.query.Queries;
import dev.unpick.core.state.Backlog;
import dev.unpick.core.state.ReadSets;
import dev.unpick.model.api.AuditCommand;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.ErasureCommand;
import dev.unpick.model.api.OutboxCommand;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.ReadSetCommand;
import dev.unpick.model.api.Reply;
import dev.unpick.model.api.RestoreCommand;
import dev.unpick.model.api.WebhookCommand;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Hands each client's command to the part of a partition that serves it. */
final class Commands {
  private final Parts parts;
  private final CoordinatorClient coordinatorClient;
  private final Requests requests;
  private final Inbox inbox;
  private final @Nullable Reported reported;
  private final Reading reading;
  private final ReadSets readSets;
  private final LastRestore lastRestore;
  private final Outbox outbox;
  private final Queries queries;
  private final Backlog questions;

  Commands(
      Parts parts,
      CoordinatorClient coordinatorClient,
      Requests requests,
      Inbox inbox,
      @Nullable Reported reported,
      Reading reading,
      ReadSets readSets,
      LastRestore lastRestore,
      Outbox outbox,
      Queries queries,
      Backlog questions) {
    this.parts = parts;
    this.coordinatorClient = coordinatorClient;
    this.requests = requests;
    this.inbox = inbox;
    this.reported = reported;
    this.reading = reading;
    this.readSets = readSets;
    this.lastRestore = lastRestore;
    this.outbox = outbox;
    this.queries = queries;
    this.questions = questions;
  }

  void serve(long ticket, Command command, long now) {
    switch (command) {
      case Command.Write write -> requests.submit(ticket, write, inbox.mayHaveRun(write, now), now);
      case Command.Report report -> Objects.requireNonNull(reported).submit(ticket, report, now);
      case Command.Get get -> respond(ticket, () -> read(get, now));
      case Command.CheckReceipt it -> respond(ticket, () -> reading.check(it.receipt()));
      case ReadSetCommand reads ->
          respond(ticket, () -> readSets.submit(reads, lastRestore.lineage() * 1000, now));
      case RestoreCommand restore ->
          respond(
              ticket,
              () -> lastRestore.submit(restore, show -> outbox.unsure(show.after(), show.limit())));
      case Query query -> ask(ticket, query, now);
      case OutboxCommand.Resolve order
          when Caller.namesOf(order.author().principal()).stream()
              .anyMatch(coordinatorClient::isBlocked) ->
          respond(
              ticket,
              () -> Reply.refuse(Problem.REVOKED, order.author().principal() + " is revoked"));
      case OutboxCommand.Attempted report -> {
        OutboxCommand.Posted posted = report.posted();
        if (posted != null) {
          SentPostings.add(
              parts.staging(),
              new Posting(posted.action().position(), posted.answer(), posted.request()));
        }
        parts.post().respond(ticket, outbox.submit(report, now));
      }
      case OutboxCommand effect -> parts.post().respond(ticket, outbox.submit(effect, now));
      case Command.Vouch vouch -> respond(ticket, () -> vouch.answer(coordinatorClient::isBlocked));
      case Control _,
          Command.ListVerdicts _,
          Command.SaveTopology _,
          Command.Endorse _,
          WebhookCommand _,
          ErasureCommand _,
          AuditCommand _ ->
          parts
              .post()
              .respond(
                  ticket,
                  Reply.refuse(Problem.BAD_REQUEST, "That is a command for the coordinator"));
    }
  }

  private Reply read(Command.Get get, long now) {
    Caller reader = get.reader();
    if (reader != null && reader.isAmong(coordinatorClient::isBlocked)) {
      return reader.revoked();
    }
    return reading.get(get, now);
  }

  private void ask(long ticket, Query query, long now) {
    Backlog.Read read =
        at -> {
          respond(ticket, () -> queries.answer(query, at));
          return 0; // It shows no more than it loads, or than is cached.
        };
    if (!questions.offer(ticket, read, now)) {
      respond(ticket, () -> Reply.refuse(Problem.OVERLOADED, "Too many queries are waiting here"));
    }
  }

  private void respond(long ticket, Supplier<Reply> read) {
    Reply reply;
    try {
      reply = read.get();
    } catch (IllegalArgumentException e) {
      reply = Reply.refuse(Problem.BAD_REQUEST, String.valueOf(e.getMessage()));
    }
    parts.post().respond(ticket, reply);
  }
}

package dev.unpick.replication.raft;

import dev.unpick.replication.CommittedTerm;
import dev.unpick.replication.LogStatus;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Answers what a group's other replicas ask of this one. Only under the group's lock.
 *
 * @param appended follows each append from a leader
 */
record PeerRequests(
    GroupLock lock,
    DiskGate gate,
    DiskProver prover,
    Consensus consensus,
    WriteQueue writes,
    Applier applier,
    Elections elections,
    Snapshotter snapshotter,
    Leading leading,
    Sleep sleep,
    Resuming resuming,
    MarkSerials serials,
    GroupIdentity pedigree,
    Supplier<LogStatus> status,
    Function<List<String>, CompletableFuture<?>> memberChange,
    Runnable appended) {
  void handle(String peer, Message message, Promises.Owed<Message> response) throws IOException {
    long lineage = message instanceof Message.InLineage sealed ? sealed.lineage() : 0;
    Message request = message.unsealed();
    if (lineage < gate.lineage()) {
      prover.metEarlierLineage(peer);
    }
    if (!admits(peer, lineage, request, response)) {
      return;
    }
    switch (request) {
      case Message.Append append -> whenDurable(response, append(peer, append));
      case Message.Heartbeat beat -> answerHeartbeat(peer, beat, response);
      case Message.AskVote ask -> whenDurable(response, elections.vote(peer, ask));
      case Message.AskStatus ask -> answerStatus(peer, ask, response);
      case Message.Abstain ask -> whenDurable(response, resuming.abstain(peer, ask));
      case Message.AskSnapshot ask -> whenDurable(response, snapshotter.lend(ask));
      case Message.ReadFile read -> snapshotter.serve(read, response::complete);
      case Message.ChangeMembers(List<String> wanted) ->
          lock.then(() -> changeMembers(wanted, response));
      case Message.TakeOver order -> {
        elections.takeOver(order);
        whenDurable(response, new Message.Done());
      }
      case Message.Contested(List<String> rivals) -> {
        prover.haltFor(rivals);
        whenDurable(response, new Message.Done());
      }
      case Message.CheckSnapshot() -> {
        snapshotter.verify();
        whenDurable(response, new Message.Done());
      }
      default -> whenDurable(response, new Message.Refusal("That is not a request"));
    }
  }

  /** Replicas of different lineages only ask each other how they stand. */
  private boolean admits(
      String peer, long lineage, Message request, Promises.Owed<Message> response)
      throws IOException {
    if (request instanceof Message.AskStatus
        || request instanceof Message.Abstain
        || request instanceof Message.ReadFile
        || request instanceof Message.CheckSnapshot) {
      return true;
    }
    if (lineage == gate.lineage() && prover.isStranger(peer)) {
      whenDurable(response, new Message.Refusal("That replica has another history"));
      return false;
    }
    gate.calledBy(peer);
    prover.noteLineage(lineage);
    if (lineage != gate.lineage()) {
      whenDurable(
          response,
          lineage < gate.lineage() ? new Message.Superseded(gate.lineage()) : DiskGate.UNPROVEN);
    }
    return lineage == gate.lineage();
  }

  private Message append(String peer, Message.Append append) {
    if (!gate.mayFollow()) {
      return DiskGate.UNPROVEN;
    }
    Message.Appended answer = consensus.append(peer, append);
    if (answer.term() == append.term()) {
      elections.reassure();
      snapshotter.hear(peer, append, answer);
    }
    if (append.records().isEmpty()) {
      applier.start(true);
    }
    appended.run();
    return answer;
  }

  private void answerHeartbeat(
      String peer, Message.Heartbeat beat, Promises.Owed<Message> response) {
    Message answer = sleep.hear(peer, beat);
    lock.then(() -> response.complete(answer));
  }

  private void whenDurable(Promises.Owed<Message> response, Message answer) {
    writes.whenDurable(() -> lock.then(() -> response.complete(answer)));
  }

  private void answerStatus(String peer, Message.AskStatus ask, Promises.Owed<Message> response) {
    prover.askedBy(peer, ask.serial());
    Map<String, Long> known = serials.all();
    List<CommittedTerm> reigns = pedigree.all();
    LogStatus now = status.get();
    boolean hasLost = prover.hasLost();
    var confirmed = new CompletableFuture<Boolean>();
    var _ =
        confirmed.thenAccept(
            yes ->
                response.complete(
                    new Message.Status(now, yes, known, reigns, gate.doubts(), hasLost)));
    if (ask.confirm()) {
      leading.confirm(now.term(), true, confirmed);
    } else {
      lock.then(() -> confirmed.complete(false));
    }
  }

  private void changeMembers(List<String> wanted, Promises.Owed<Message> response) {
    var _ =
        memberChange
            .apply(wanted)
            .whenComplete(
                (_, error) ->
                    response.complete(
                        error == null
                            ? new Message.Done()
                            : new Message.Refusal(String.valueOf(error.getMessage()))));
  }
}

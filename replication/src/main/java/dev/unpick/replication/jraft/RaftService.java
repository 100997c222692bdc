package dev.unpick.replication.jraft;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.storage.FileService;
import com.google.protobuf.Message;
import dev.unpick.replication.LogStatus;
import dev.unpick.replication.link.Links;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gives incoming Raft requests to their group. Only appends stay on the event loop. */
final class RaftService implements Links.Service {
  private final Map<String, RaftGroup> groups;
  private final Executor workers;

  RaftService(Map<String, RaftGroup> groups, Executor workers) {
    this.groups = groups;
    this.workers = workers;
  }

  static Message refusal(RaftError code, String reason) {
    return ErrorResponse.newBuilder().setErrorCode(code.getNumber()).setErrorMsg(reason).build();
  }

  @Override
  public void handle(String peer, byte[] bytes, Consumer<byte[]> respond) {
    if (Wire.isStatus(bytes)) {
      workers.execute(() -> answer(Wire.question(bytes), respond));
      return;
    }
    Consumer<Message> send = response -> respond.accept(Wire.encode(response));
    switch (Wire.decode(bytes)) {
      case AppendEntriesRequest append ->
          serve(append.getGroupId(), peer, send, (group, done) -> group.append(peer, append, done));
      case RequestVoteRequest vote ->
          workers.execute(
              () -> serve(vote.getGroupId(), peer, send, (group, _) -> group.vote(vote)));
      case TimeoutNowRequest stand ->
          workers.execute(
              () ->
                  serve(stand.getGroupId(), peer, send, (group, done) -> group.stand(stand, done)));
      case InstallSnapshotRequest install ->
          workers.execute(
              () ->
                  serve(
                      install.getGroupId(),
                      peer,
                      send,
                      (group, done) -> group.install(install, done)));
      case GetFileRequest read -> {
        var done = Responder.of(peer, send);
        workers.execute(
            () -> reply(done, () -> FileService.getInstance().handleGetFile(read, done)));
      }
      default -> send.accept(refusal(RaftError.EINVAL, "That is not a request"));
    }
  }

  private void serve(
      String name,
      String peer,
      Consumer<Message> send,
      BiFunction<RaftGroup, RpcRequestClosure, @Nullable Message> handler) {
    RaftGroup group = running(name);
    if (group == null) {
      send.accept(notRunning(name));
      return;
    }
    // JRaft goes on answering in a term that it could not save.
    var done =
        Responder.of(
            peer,
            response ->
                send.accept(
                    group.isRunning() || response instanceof ErrorResponse
                        ? response
                        : notRunning(name)));
    reply(done, () -> handler.apply(group, done));
  }

  /** A handler returns null if it will respond by itself. */
  private static void reply(RpcRequestClosure done, Supplier<@Nullable Message> handler) {
    Message response;
    try {
      response = handler.get();
    } catch (RuntimeException e) {
      response = refusal(RaftError.EINTERNAL, e.toString());
    }
    if (response != null) {
      done.sendResponse(response);
    }
  }

  private void answer(Wire.Question question, Consumer<byte[]> respond) {
    RaftGroup group = running(question.group());
    if (group == null) {
      respond.accept(Wire.encode(notRunning(question.group())));
      return;
    }
    LogStatus status = group.status();
    CompletableFuture<Boolean> confirmed =
        question.confirm() && status.leads()
            ? group.confirmLeadership(status.term())
            : CompletableFuture.completedFuture(false);
    var _ = confirmed.thenAccept(yes -> respond.accept(Wire.encode(new Wire.Answer(status, yes))));
  }

  private @Nullable RaftGroup running(String name) {
    RaftGroup group = groups.get(name);
    return group != null && group.isRunning() ? group : null;
  }

  private static Message notRunning(String group) {
    return refusal(RaftError.ENOENT, "No replica of " + group + " is running there");
  }
}

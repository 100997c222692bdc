package dev.unpick.replication.raft;

import dev.unpick.replication.link.Cork;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Sends the heartbeats of all of a node's idle groups to each peer as one request. Each still names
 * its group, term and end of log, so a replica that stops, restarts or falls behind is noticed as
 * if it had its own. Thread-safe.
 */
final class Heartbeats implements Cork.Flushable {
  private static final Message BUSY = new Message.Refusal("That replica waits for its disk");

  /** As {@link Host#request}. */
  interface Sender {
    void request(String peer, String group, Message request, Consumer<Message> answer);
  }

  private record Waiting(Wire.Addressed request, Consumer<Message> answer) {}

  private final Sender sender;
  private Map<String, List<Waiting>> byPeer = new TreeMap<>();

  Heartbeats(Sender sender) {
    this.sender = sender;
  }

  /** Holds a heartbeat until this thread's {@link Cork} is drawn. Anything else leaves at once. */
  void request(String peer, String group, Message request, Consumer<Message> answer) {
    if (!(request.unsealed() instanceof Message.Heartbeat)) {
      sender.request(peer, group, request, answer);
      return;
    }
    synchronized (this) {
      byPeer
          .computeIfAbsent(peer, _ -> new ArrayList<>())
          .add(new Waiting(new Wire.Addressed(group, request), answer));
    }
    if (!Cork.holds(this)) {
      flush();
    }
  }

  @Override
  public void flush() {
    Map<String, List<Waiting>> taken;
    synchronized (this) {
      taken = byPeer;
      byPeer = new TreeMap<>();
    }
    taken.forEach(this::send);
  }

  /** Hands a request, or each in a bundle, to its group. No group keeps the others waiting. */
  static void receive(
      Wire.Addressed request,
      Consumer<Message> respond,
      BiConsumer<Wire.Addressed, Consumer<Message>> groups) {
    if (!(request.message() instanceof Message.Bundle(List<Wire.Addressed> all))) {
      groups.accept(request, respond);
      return;
    }
    List<Wire.Addressed> answers = new ArrayList<>(all.size());
    for (Wire.Addressed each : all) {
      var answer = new CompletableFuture<Message>();
      groups.accept(each, answer::complete);
      answers.add(new Wire.Addressed("", answer.getNow(BUSY)));
    }
    respond.accept(new Message.Bundle(answers));
  }

  private void send(String peer, List<Waiting> all) {
    sender.request(
        peer,
        "",
        new Message.Bundle(all.stream().map(Waiting::request).toList()),
        answer -> {
          for (int i = 0; i < all.size(); i++) {
            all.get(i)
                .answer
                .accept(
                    answer instanceof Message.Bundle bundle
                        ? bundle.messages().get(i).message()
                        : answer);
          }
        });
  }
}

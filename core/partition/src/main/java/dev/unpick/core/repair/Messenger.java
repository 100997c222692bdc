package dev.unpick.core.repair;

import dev.unpick.core.control.ControlCodec;
import dev.unpick.core.control.Report;
import dev.unpick.core.link.Links;
import dev.unpick.core.link.Outputs;
import dev.unpick.core.replay.Message;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Sends an epoch's repair messages, and remembers their positions until the coordinator has heard
 * of them from their receivers. An acknowledgement to this partition is not enough.
 */
final class Messenger {
  private static final int MAX_SPANS = 32;

  private final Links<Message> links;
  private final Register<Map<Integer, Log>> logs;

  private static final class Log {
    long forgotten;
    final List<Report.Span> spans = new ArrayList<>();

    static Log of(Report.Sent sent) {
      var log = new Log();
      log.forgotten = sent.forgotten();
      log.spans.addAll(sent.spans());
      return log;
    }

    Report.Sent toSent() {
      return new Report.Sent(forgotten, List.copyOf(spans));
    }
  }

  Messenger(Outputs post, Staging staging, int space, long epoch) {
    links = new Links<>(staging, space, epoch, post, Message.CODEC);
    logs =
        staging.register(
            space,
            Tables.Epoch.MESSAGE_LOGS,
            new Codec<>(
                (out, all) ->
                    out.map(
                        all, Encoder::count, (o, log) -> ControlCodec.writeSent(o, log.toSent())),
                in -> in.map(Decoder::count, i -> Log.of(ControlCodec.readSent(i)))),
            new TreeMap<>());
  }

  Links<Message> links() {
    return links;
  }

  void send(int to, Message message) {
    long packet = links.send(to, message);
    List<Report.Span> spans = logs.get().computeIfAbsent(to, _ -> new Log()).spans;
    Position least = message.position();
    if (!spans.isEmpty() && (spans.getLast().through() == packet || spans.size() == MAX_SPANS)) {
      if (spans.getLast().through() == packet && !least.isBefore(spans.getLast().least())) {
        return;
      }
      least = Position.min(least, spans.removeLast().least());
    }
    spans.add(new Report.Span(packet, least));
    logs.set(logs.get());
  }

  /** What a silent peer has reported may be packets that this partition has lost. */
  void forget(Map<Integer, Long> reported, Set<Integer> silent) {
    logs.get()
        .forEach(
            (to, log) -> {
              long through = reported.getOrDefault(to, 0L);
              through = silent.contains(to) ? Math.min(through, links.provenTo(to)) : through;
              while (!log.spans.isEmpty() && log.spans.getFirst().through() <= through) {
                log.forgotten = log.spans.removeFirst().through();
                // Or the next leader would hold the frontier until the peer has confirmed it.
                logs.setLazily(logs.get());
              }
            });
  }

  boolean hasWrittenTo(int peer) {
    return logs.get().containsKey(peer);
  }

  /** The least position of the messages that some peers may not have taken, or the end. */
  Position leastTo(Set<Integer> peers) {
    return Report.Sent.least(sent(), peers);
  }

  Map<Integer, Report.Sent> sent() {
    var sent = new TreeMap<Integer, Report.Sent>();
    logs.get().forEach((to, log) -> sent.put(to, log.toSent()));
    return sent;
  }
}

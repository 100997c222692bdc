package dev.unpick.node.http;

import dev.unpick.client.RefusedException;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import dev.unpick.node.auth.Credentials;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.replica.Groups;
import dev.unpick.node.transport.ReplySink;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lines that came together, on their way to their groups. Used on the request's thread. */
final class Submission {
  /** What a node needs to take in requests. */
  record Door(
      String self,
      Groups groups,
      Credentials credentials,
      Admission admission,
      ReceiptChecks checks) {
    boolean leads(int group) {
      return self.equals(groups.leader(group));
    }
  }

  private final Door door;
  private final HttpServerRequest carrier;
  private final @Nullable String sharedToken;
  private final BatchResponse.Part results;
  private final Instant now;

  /** Mostly one, since clients send to leaders. */
  private final List<Share> shares = new ArrayList<>(1);

  private record Sent(long index, Identity sender) {}

  /** The commands for one group. */
  private final class Share implements ReplySink {
    final int group;
    final List<Command> commands = new ArrayList<>();
    final List<Sent> sent = new ArrayList<>();

    Share(int group) {
      this.group = group;
    }

    @Override
    public void accept(int slot, Reply reply) {
      Sent request = sent.get(slot);
      door.checks.complete(
          commands.get(slot),
          reply,
          door.credentials.receipts(),
          whole -> {
            results.accept(request.index, door.admission.disclose(request.sender, whole));
            if (ReceiptChecks.isStale(whole)) {
              results.flush();
            }
          });
    }

    @Override
    public void flush() {
      results.flush();
    }
  }

  Submission(Door door, HttpServerRequest carrier, BatchResponse.Part results) {
    this.door = door;
    this.carrier = carrier;
    sharedToken = Routes.token(carrier);
    this.results = results;
    now = door.groups.clock().instant();
  }

  /** A line that is at fault gets its problem at once. */
  void add(String line, int bytesHeld) {
    long index = results.expect(bytesHeld);
    try {
      Envelope request = Envelope.parse(line);
      String token = request.token != null ? request.token : sharedToken;
      if (token == null) {
        throw new RefusedException(
            Problem.UNAUTHENTICATED, "Send a token, in the line or as Authorization: Bearer TOKEN");
      }
      Identity sender = door.credentials.authenticate(token, now);
      Admission.Routed routed = door.admission.admit(sender, request);
      Share share = shareOf(routed.group());
      share.commands.add(routed.command());
      share.sent.add(new Sent(index, sender));
    } catch (IOException | RuntimeException e) {
      results.refuse(index, Responses.explain(e));
    }
  }

  /** Answers a line that could not be taken in. */
  void refuse(Reply.Refused refusal) {
    results.refuse(results.expect(0), refusal);
  }

  int size() {
    return results.size();
  }

  private Share shareOf(int group) {
    for (int at = 0; at < shares.size(); at++) {
      if (shares.get(at).group == group) {
        return shares.get(at);
      }
    }
    var share = new Share(group);
    shares.add(share);
    return share;
  }

  void send() {
    if (!shares.isEmpty()) {
      Strangers.showedToken(carrier);
    }
    for (Share share : shares) {
      if (!door.leads(share.group)) {
        results.noteForwarding();
      }
      var _ = door.groups.execute(share.group, share.commands, share).thenRun(share::flush);
    }
    results.flush();
  }
}

package dev.unpick.client;

import com.fasterxml.jackson.core.JsonParser;
import dev.unpick.client.wire.Batches;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One batch on its way. It tells its lane the outcome of each request exactly once. */
final class Flight {
  final URI node;
  final long sentAt;

  private final Lane lane;
  private final @Nullable Pending<?>[] unanswered;
  private Buffer partial = Buffer.buffer(0);
  private @Nullable HttpClientRequest request;
  private boolean over;

  Flight(Lane lane, URI node, List<Pending<?>> requests, long now) {
    this.lane = lane;
    this.node = node;
    unanswered = requests.toArray(new Pending<?>[0]);
    requests.forEach(pending -> pending.hasLeft = false);
    sentAt = now;
  }

  void send(Link link, Buffer body) {
    // The lane watches the time, so that no timer is set for each batch.
    link.open(node, HttpMethod.POST, Batches.PATH, 0)
        .compose(
            opened -> {
              request = opened;
              if (over) {
                return opened.reset().mapEmpty();
              }
              Stream.of(unanswered)
                  .filter(Objects::nonNull)
                  .forEach(pending -> pending.hasLeft = true);
              return opened
                  .putHeader(HttpHeaders.CONTENT_TYPE, Batches.MEDIA_TYPE)
                  .send(body)
                  .compose(this::receive);
            })
        .onFailure(
            failure -> {
              if (!over) {
                lane.unreachable(node);
                end(
                    Reply.refuse(
                        Problem.UNAVAILABLE, node + " did not answer: " + failure.getMessage()));
              }
            });
  }

  private Future<Void> receive(HttpClientResponse response) {
    if (response.statusCode() != 200) {
      return response
          .body()
          .onSuccess(body -> end(Calls.refusal(node, new Link.Answer(response.statusCode(), body))))
          .mapEmpty();
    }
    if (response.headers().contains(Batches.FORWARDED)) {
      lane.misdirected();
    }
    return response
        .handler(this::read)
        .end()
        .onSuccess(
            _ -> end(Reply.refuse(Problem.UNAVAILABLE, node + " left a request unanswered")));
  }

  private void read(Buffer chunk) {
    byte[] bytes = (partial.length() == 0 ? chunk : partial.appendBuffer(chunk)).getBytes();
    int whole = bytes.length;
    while (whole > 0 && bytes[whole - 1] != '\n') {
      whole--;
    }
    partial = Buffer.buffer(bytes.length - whole).appendBytes(bytes, whole, bytes.length - whole);
    char[] text = new String(bytes, 0, whole, StandardCharsets.UTF_8).toCharArray();
    try (JsonParser in = Batches.JSON.createParser(text)) {
      while (!over && in.nextToken() != null) {
        Lines.Result result = Lines.decode(in, text);
        answer(result.index(), result.outcome());
      }
    } catch (IOException | IllegalArgumentException | IndexOutOfBoundsException e) {
      abandon("sent an answer that cannot be read: " + e.getMessage());
    }
  }

  private void answer(int index, Object outcome) {
    Pending<?> pending = unanswered[index];
    if (pending != null) {
      unanswered[index] = null;
      lane.answered(pending, outcome);
    }
  }

  /** Stops waiting. What has no answer yet may or may not have run. */
  void abandon(String why) {
    boolean open = !over;
    end(Reply.refuse(Problem.UNAVAILABLE, node + " " + why));
    if (open && request != null) {
      Link.drop(request);
    }
  }

  private void end(Reply.Refused forTheRest) {
    if (!over) {
      over = true;
      for (int index = 0; index < unanswered.length; index++) {
        answer(index, forTheRest);
      }
      lane.landed(this);
    }
  }
}

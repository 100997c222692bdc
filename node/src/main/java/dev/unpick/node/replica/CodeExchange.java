package dev.unpick.node.replica;

import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.node.services.KeptCode;
import dev.unpick.replication.link.Lane;
import dev.unpick.replication.link.Links;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a node that is new, or whose copy is lost or damaged, the releases that its fellow replicas
 * keep.
 */
final class CodeExchange implements Links.Service {
  private static final Logger LOG = LoggerFactory.getLogger(CodeExchange.class);

  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final long REPEAT_NANOS = Duration.ofSeconds(30).toNanos();
  private static final int CHUNK_BYTES = 1 << 20;

  private final Links links;
  private final KeptCode kept;
  private final Executor workers;
  private final Map<String, Long> comparedAtNanos = new ConcurrentHashMap<>();
  private final Set<Long> damaged = ConcurrentHashMap.newKeySet();
  private final Set<String> wanted = ConcurrentHashMap.newKeySet();
  private final Duration checkPeriod;
  private volatile long checkAtNanos = System.nanoTime();
  private final AtomicBoolean busy = new AtomicBoolean();

  CodeExchange(Links links, KeptCode kept, Duration checkPeriod, Executor workers) {
    this.checkPeriod = checkPeriod;
    this.links = links;
    this.kept = kept;
    this.workers = workers;
  }

  /** Call it once a second, with the nodes that share a group with this one. */
  void keepUp(Collection<String> peers) {
    if (busy.compareAndSet(false, true)) {
      workers.execute(
          () -> {
            try {
              checkAllIfDue();
              Stream.concat(peers.stream(), wanted.stream())
                  .distinct()
                  .filter(peer -> wanted.remove(peer) || isDue(peer))
                  .forEach(this::compare);
            } finally {
              busy.set(false);
            }
          });
    }
  }

  /** Also these, in the next round, however lately they were asked. */
  void askNext(Collection<String> nodes) {
    nodes.stream().filter(node -> !node.equals(links.self())).forEach(wanted::add);
  }

  private void checkAllIfDue() {
    if (System.nanoTime() - checkAtNanos >= 0) {
      checkAtNanos = System.nanoTime() + checkPeriod.toNanos();
      try {
        kept.list().forEach(this::check);
      } catch (IOException e) {
        LOG.warn("The kept code could not be checked", e);
      }
    }
  }

  /** A damaged copy stays until a sound one has arrived. */
  private boolean check(long release) {
    boolean sound = kept.isSound(release);
    if (!sound && damaged.add(release)) {
      LOG.error("{} is damaged, and will be fetched from another node", kept.fileOf(release));
      comparedAtNanos.clear();
    }
    return sound;
  }

  private boolean isDue(String peer) {
    Long last = comparedAtNanos.get(peer);
    return last == null || System.nanoTime() - last > REPEAT_NANOS;
  }

  private void compare(String peer) {
    try {
      for (long release : ask(peer, new Encoder()).list(Decoder::fixed)) {
        if (damaged.contains(release) || !Files.exists(kept.fileOf(release))) {
          copy(peer, release);
        }
      }
      comparedAtNanos.put(peer, System.nanoTime());
    } catch (CompletionException e) {
      LOG.debug("{} did not say what code it keeps", peer, e);
    } catch (IOException e) {
      LOG.warn("The code that {} keeps could not be listed", peer, e);
      comparedAtNanos.put(peer, System.nanoTime());
    }
  }

  private void copy(String peer, long release) {
    try {
      kept.store(release, fetch(peer, release));
      damaged.remove(release);
      LOG.info("Fetched {} from {}", kept.fileOf(release), peer);
    } catch (IOException e) {
      LOG.warn("{} could not be copied from {}: {}", kept.fileOf(release), peer, e.getMessage());
    }
  }

  private byte[] fetch(String peer, long release) throws IOException {
    var zip = new ByteArrayOutputStream();
    byte[] chunk;
    do {
      chunk = ask(peer, new Encoder().fixed(release).number(zip.size())).bytes();
      zip.write(chunk);
    } while (chunk.length > 0);
    return zip.toByteArray();
  }

  private Decoder ask(String peer, Encoder request) throws IOException {
    byte[] answer = links.request(peer, Lane.CODE, request.toBytes(), TIMEOUT).join();
    if (answer.length == 0) {
      throw new IOException(peer + " cannot read its copy");
    }
    return new Decoder(answer);
  }

  private byte[] read(long release, long offset) throws IOException {
    if (offset == 0 && !check(release)) {
      throw new IOException(kept.fileOf(release) + " is damaged");
    }
    try (InputStream zip = Files.newInputStream(kept.fileOf(release))) {
      zip.skipNBytes(offset);
      return zip.readNBytes(CHUNK_BYTES);
    }
  }

  /** An empty request asks for the list. Any other names a release and an offset in its zip. */
  @Override
  public void handle(String peer, byte[] request, Consumer<byte[]> respond) {
    workers.execute(
        () -> {
          var answer = new Encoder();
          try {
            if (request.length == 0) {
              answer.list(kept.list(), Encoder::fixed);
            } else {
              var in = new Decoder(request);
              answer.bytes(read(in.fixed(), in.number()));
            }
          } catch (IOException e) {
            LOG.warn("The kept code could not be read for {}", peer, e);
          }
          respond.accept(answer.toBytes());
        });
  }
}

package dev.unpick.node.auth;

import dev.unpick.client.RefusedException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's view of its keys, which follows the file as keys are added and retired. Thread-safe. */
public final class Credentials {
  private static final Logger LOG = LoggerFactory.getLogger(Credentials.class);
  private static final long LEAST_RELOAD_GAP = TimeUnit.MILLISECONDS.toNanos(20);

  private record Keys(KeyRing ring, Tokens tokens, Receipts receipts, Hmac digests) {}

  private final String cluster;
  private final Path secrets;
  private final Sealer sealer;
  private final Sealer renewals;
  private volatile Keys keys;
  private volatile long nextEarlyReload = System.nanoTime();
  private volatile boolean unreadable;
  private volatile Supplier<@Nullable Instant> othersTime = () -> null;
  private @Nullable ExternalTokens external;

  /** Every process looks each second, and parsing is most of what that would cost. */
  private @Nullable String lastText;

  public Credentials(String cluster, Path secrets) {
    this.cluster = cluster;
    this.secrets = secrets;
    keys = load(KeyRing.open(secrets));
    sealer = new Sealer(secrets);
    renewals = new Sealer(secrets, "renewals of " + cluster);
  }

  /**
   * Throws a {@link RefusedException} unless the token is valid, both at the node's time and at the
   * system clock's, which dates tokens. A node that started on a wrong clock keeps the wrong time.
   */
  public Identity authenticate(String token, Instant now) {
    Instant systemNow = Instant.now();
    Instant othersNow = othersTime.get();
    Keys used = keys;
    try {
      return used.tokens().verify(token, now, systemNow, othersNow);
    } catch (RefusedException e) {
      // Its key may have been added since the last look at the file.
      if (System.nanoTime() - nextEarlyReload >= 0) {
        reload();
        nextEarlyReload = System.nanoTime() + LEAST_RELOAD_GAP;
      }
      if (keys.ring().equals(used.ring())) {
        throw e;
      }
      return keys.tokens().verify(token, now, systemNow, othersNow);
    }
  }

  /** A token must also be valid at the time of most nodes, which is null while it is this one's. */
  public void compareClocks(Supplier<@Nullable Instant> others) {
    othersTime = others;
  }

  public synchronized void trust(ExternalTokens tokens) {
    external = tokens;
    keys = load(keys.ring());
  }

  public Sealer sealer() {
    return sealer;
  }

  public Sealer renewals() {
    return renewals;
  }

  public Tokens tokens() {
    return keys.tokens();
  }

  public Receipts receipts() {
    return keys.receipts();
  }

  /**
   * Stands for a hash of values that its reader may not see, and could otherwise guess. It has the
   * oldest key, as receipts do, so that all nodes agree while a rotation spreads.
   */
  public long seal(long hash) {
    return ByteBuffer.wrap(keys.digests().of(ByteBuffer.allocate(Long.BYTES).putLong(hash).array()))
        .getLong();
  }

  /** Keeps the keys that it has if the file cannot be read, as while it is being copied. */
  public synchronized void reload() {
    try {
      String text = KeyRing.read(secrets);
      KeyRing ring = text.equals(lastText) ? keys.ring() : KeyRing.parse(secrets, text);
      lastText = text;
      unreadable = false;
      if (!ring.equals(keys.ring())) {
        keys = load(ring);
        LOG.info("The keys are now {}", ring);
      }
    } catch (IllegalArgumentException e) {
      if (!unreadable) {
        LOG.warn("Keeping the keys {}: {}", keys.ring(), e.getMessage());
      }
      unreadable = true;
    }
  }

  public Optional<String> trouble() {
    return unreadable
        ? Optional.of("it cannot read keys.json, so it keeps the keys that it had, retired or not")
        : Optional.empty();
  }

  private Keys load(KeyRing ring) {
    return new Keys(
        ring,
        new Tokens(cluster, ring, external),
        new Receipts(cluster, ring),
        Hmac.derived(ring.keys().getFirst(), "digests of " + cluster));
  }
}

package dev.unpick.node.http;

import dev.unpick.node.auth.Certificates;
import dev.unpick.node.config.TlsFiles;
import dev.unpick.replication.link.OwnCertificate;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.ServerSSLOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The certificate that a node shows its clients. A renewed one needs no restart. Thread-safe. */
final class ServedCertificate {
  private static final Logger LOG = LoggerFactory.getLogger(ServedCertificate.class);

  /** As in deploy/alerts.yaml. */
  private static final Duration NOTICE = Duration.ofDays(30);

  private final OwnCertificate own;
  private final Path authority;
  private volatile Instant authorityExpiry;
  private final HttpServerOptions options;
  private final List<HttpServer> servers = new CopyOnWriteArrayList<>();

  /** Turns TLS on in the options. */
  ServedCertificate(TlsFiles files, HttpServerOptions options) {
    try {
      own = new OwnCertificate(files.certificate(), files.key());
      authorityExpiry = Certificates.authorityExpiry(files.authority());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    authority = files.authority();
    this.options = options.setSsl(true).setKeyCertOptions(own.current().options());
  }

  void serveOn(HttpServer server) {
    servers.add(server);
  }

  /** Reads the files, and so blocks. */
  void follow() {
    try {
      authorityExpiry = Certificates.authorityExpiry(authority);
    } catch (IOException e) {
      LOG.debug("The authority's file may be half copied", e);
    }
    if (own.renew()) {
      ServerSSLOptions renewed = options.getSslOptions().copy();
      renewed.setKeyCertOptions(own.current().options());
      for (HttpServer server : servers) {
        server
            .updateSSLOptions(renewed)
            .onFailure(e -> LOG.warn("The renewed certificate cannot be used", e));
      }
      LOG.info("The certificate now lasts until {}", expiry());
    }
  }

  /** Until it or its authority ends. */
  Duration remaining() {
    return Duration.between(Instant.now(), Collections.min(List.of(expiry(), authorityExpiry)));
  }

  Optional<String> trouble() {
    if (remaining().compareTo(NOTICE) > 0) {
      return Optional.empty();
    }
    return Optional.of(
        authorityExpiry.isBefore(expiry())
            ? "its certificate authority lasts only until %s. Run unpick secrets create --renew, and give every node and client the new authority.pem"
                .formatted(authorityExpiry)
            : "its certificate lasts only until %s. Run unpick secrets create --renew"
                .formatted(expiry()));
  }

  @SuppressWarnings("JavaUtilDate") // A certificate has dates.
  private Instant expiry() {
    return own.current().certificate().getNotAfter().toInstant();
  }
}

package dev.unpick.node.deploy;

import dev.unpick.backup.objects.BackupException;
import dev.unpick.backup.objects.ObjectStore;
import dev.unpick.connectors.Connectors;
import dev.unpick.model.Catalog;
import dev.unpick.model.topology.ClusterTopology;
import dev.unpick.node.auth.Certificates;
import dev.unpick.node.auth.Credentials;
import dev.unpick.node.auth.KeyRing;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.EffectiveLayout;
import dev.unpick.node.config.LayoutRecord;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.node.config.TlsFiles;
import dev.unpick.node.config.TopologyCache;
import dev.unpick.node.services.KeptCode;
import dev.unpick.node.signon.OidcClient;
import dev.unpick.node.topology.LocalTopology;
import dev.unpick.replication.link.Address;
import dev.unpick.replication.link.LinkConfig;
import dev.unpick.sdk.Service;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;

/**
 * What a node starts from, once its set-up has been checked. A start, a deployment's check and an
 * upgrade's check all go through this, so a new check of a start belongs here.
 */
public record Preflight(
    Catalog catalog,
    Credentials credentials,
    ClusterTopology cached,
    Cluster layout,
    LinkConfig links) {

  /**
   * It changes none of the node's data, but may unpack a kept release.
   *
   * @param isDeployed whether the cluster has accepted these services by a deployment
   * @throws IllegalArgumentException naming what is wrong with the set-up
   */
  public static Preflight of(
      Cluster cluster, NodeSpec self, List<Service> services, boolean isDeployed, KeptCode kept)
      throws IOException {
    Catalog catalog = cluster.catalog(services);
    OidcClient.of(cluster.oidc()).ifPresent(OidcClient::close);
    Connectors.check(catalog, cluster.connectors());
    Connectors.open(cluster.connectors(), System.getenv(), InstantSource.system()).close();
    var credentials = new Credentials(cluster.name(), cluster.secrets());
    ClusterTopology cached = TopologyCache.read(self.data());
    Cluster layout = EffectiveLayout.of(cluster, cached, self);
    LayoutRecord.verify(cluster, self, isDeployed);
    LinkConfig links = links(layout, self);
    if (cluster.backup() != null) {
      openBackup(cluster.backup().url());
    }
    kept.requireKeysOfLast(catalog);
    return new Preflight(catalog, credentials, cached, layout, links);
  }

  private static void openBackup(String url) {
    try {
      ObjectStore.open(url, System.getenv()).close();
    } catch (BackupException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  private static LinkConfig links(Cluster cluster, NodeSpec self) {
    TlsFiles files = cluster.tlsFiles(self);
    if (cluster.tls()) {
      for (Path file : List.of(files.authority(), files.certificate(), files.key())) {
        if (!Files.isReadable(file)) {
          throw new IllegalArgumentException(
              "This cluster uses TLS, and %s cannot be read. Make the certificates with `unpick secrets create`"
                  .formatted(file));
        }
      }
      if (!Certificates.isCertified(cluster, self)) {
        throw new IllegalArgumentException(
            "The certificate %s is not for the host %s. Issue one with `unpick secrets create%s`"
                .formatted(
                    files.certificate(),
                    self.host(),
                    self.joined() ? " --for " + self.name() + "=" + self.host() : ""));
      }
    }
    return new LinkConfig(
        self.name(),
        new Address(self.listen(), self.peerPort()),
        LocalTopology.peers(cluster),
        KeyRing.peerSecret(cluster.secrets()),
        cluster.tls()
            ? new LinkConfig.Tls(files.certificate(), files.key(), files.authority())
            : null);
  }
}

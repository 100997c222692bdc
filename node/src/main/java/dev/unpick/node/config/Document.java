package dev.unpick.node.config;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.unpick.connectors.ConnectorConfig;
import dev.unpick.model.api.ApprovalPolicy;
import dev.unpick.sdk.Declaration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The cluster file as it is written. Null stands for a default. */
record Document(
    String name,
    @Nullable Integer replicas,
    @Nullable Integer partitions,
    @Nullable List<Jar> jars,
    List<Service> services,
    @Nullable Coordinator coordinator,
    List<Machine> nodes,
    @Nullable Map<String, ConnectorConfig> connectors,
    @Nullable String secrets,
    @Nullable Boolean tls,
    @Nullable Integer retentionDays,
    @Nullable Integer replaceAfterSeconds,
    @Nullable OidcConfig oidc,
    @Nullable Backup backup,
    @Nullable ApprovalPolicy secondApproval,
    @Nullable Limits limits) {

  record Jar(String path, @Nullable Map<String, String> settings) {}

  record Service(
      String name,
      @Nullable Integer partitions,
      @Nullable Boolean attached,
      @Nullable Boolean rolledBack,
      @Nullable List<String> nodes,
      @Nullable List<List<String>> placement,
      @Nullable List<String> writes,
      @Nullable List<String> calls,
      @Nullable Map<String, Declaration> handlers) {}

  /** Its one list of nodes may also stand by itself, and then is read as one list for each node. */
  record Coordinator(
      @Nullable List<String> nodes,
      @JsonFormat(with = JsonFormat.Feature.ACCEPT_SINGLE_VALUE_AS_ARRAY)
          @Nullable List<List<String>> placement) {}

  /** An entry under {@code nodes}, which stands for one process or many. */
  record Machine(
      String name,
      int port,
      @Nullable Integer count,
      @Nullable Boolean processPerReplica,
      @Nullable Boolean joined,
      @Nullable String host,
      @Nullable String zone,
      @Nullable String listen,
      @Nullable Integer peerPort,
      @Nullable String data,
      @Nullable String memory) {}

  record Backup(String url, @Nullable Integer keepDays) {}

  record Limits(@Nullable Integer requestsPerSecond, @Nullable Integer repairPercent) {}
}

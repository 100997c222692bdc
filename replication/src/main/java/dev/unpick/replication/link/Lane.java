package dev.unpick.replication.link;

/**
 * A kind of traffic. Each has its own connection to a peer, so that bulk never delays a heartbeat.
 * Lanes go on the wire by name, but for the inner lane of a detour.
 */
public enum Lane {
  RAFT,
  SNAPSHOTS,
  COMMANDS,
  MESSAGES,
  ADMIN,
  CODE,

  REACH,
  REVOCATIONS,
  DETOURS,
  CULPRITS,
  TOPOLOGY,
  BACKUP,

  /** What Raft says besides entries, from a node with several replicas. */
  HEARTBEATS
}

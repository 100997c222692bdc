# Prometheus rules for a cluster whose nodes are scraped by one job with "unpick" in its name. See docs/operate/monitoring.md.
# Most series come from a group's leader, so the rules drop each node's own labels and outlast a handover.
groups:
  - name: unpick
    rules:
      - alert: UnpickNodeDown
        expr: up{job=~".*unpick.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot be scraped"}
      - alert: UnpickUnmonitored
        expr: absent(unpick_replica_leader)
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "No node can be scraped: all are down, or the token has expired"}
      - alert: UnpickNoLeader
        expr: >
          max by (job, cluster, namespace, group) (unpick_group_expected)
          unless max by (job, cluster, namespace, group) (unpick_replica_leader) == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.group }} has no leader"}
      - alert: UnpickReplicaUnhealthy
        expr: unpick_replica_healthy == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The replica of {{ $labels.group }} on {{ $labels.instance }} is not healthy"}
      - alert: UnpickGroupForked
        expr: unpick_replica_forked == 1
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.group }} has another history on {{ $labels.instance }}, and one must be chosen"}
      - alert: UnpickHealingBlocked
        expr: max by (job, cluster, namespace) (unpick_topology_blocked) == 1
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Replicas cannot be moved off dead or draining nodes"}
      - alert: UnpickRepairStalled
        expr: max by (job, cluster, namespace, repair) (unpick_repair_stalled_seconds) >= 120
        labels: {severity: critical}
        annotations: {summary: "Repair {{ $labels.repair }} is not moving"}
      - alert: UnpickRepairOverLimit
        expr: max by (job, cluster, namespace, repair) (unpick_repair_withheld_seconds)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Repair {{ $labels.repair }} needs approval, and its outside effects wait"}
      - alert: UnpickPlanForgotten
        expr: max by (job, cluster, namespace, repair) (unpick_repair_unapproved_seconds) >= 3600
        labels: {severity: warning}
        annotations: {summary: "Plan {{ $labels.repair }} has been neither applied nor discarded"}
      - alert: UnpickEffectsFailing
        expr: max by (job, cluster, namespace, group) (unpick_outbox_failing_seconds) >= 60
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.group }} cannot send outside effects"}
      - alert: UnpickEffectsLate
        expr: max by (job, cluster, namespace, group) (unpick_outbox_oldest_seconds) >= 900
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.group }} has old outside effects to send"}
      - alert: UnpickCallsLate
        expr: max by (job, cluster, namespace, group) (unpick_inbox_oldest_seconds) >= 60
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.group }} has calls that do not run"}
      - alert: UnpickPrincipalThrottled
        expr: unpick_throttled_principals > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} holds back a principal that floods it"}
      - alert: UnpickDatabaseAhead
        expr: max without (instance) (unpick_attached_lag_seconds) >= 60
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.group }} is behind its attached database"}
      - alert: UnpickErasureWaits
        expr: max without (instance) (unpick_erasures_oldest_seconds) >= 900
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.group }} has yet to delete the rows of erased keys"}
      - alert: UnpickDecisionsOld
        expr: max by (job, cluster, namespace, group) (unpick_decisions_oldest_seconds) >= 86400
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.group }} has had an open decision for a day"}
      - alert: UnpickQuestionOld
        expr: max by (job, cluster, namespace, repair) (unpick_repair_question_seconds) >= 86400
        labels: {severity: warning}
        annotations: {summary: "Repair {{ $labels.repair }} has had an open question for a day"}
      - alert: UnpickHistoryOverdue
        expr: max by (job, cluster, namespace) (unpick_history_overdue_seconds) >= 3600
        labels: {severity: warning}
        annotations: {summary: "History is being kept past its retention"}
      - alert: UnpickDiskFilling
        expr: unpick_disk_full_in_seconds < 7 * 86400
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "History will fill the disk of {{ $labels.instance }} within a week"}
      - alert: UnpickWebhookFailing
        expr: max without (instance) (unpick_webhook_oldest_seconds) >= 60
        labels: {severity: warning}
        annotations: {summary: "A webhook's receiver does not take its events"}
      - alert: UnpickBackupBehind
        expr: max by (job, cluster, namespace) (unpick_backup_lag_seconds) >= 60
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "A restore would lose more than a minute of writes"}
      - alert: UnpickRestoreHoldsEffects
        expr: max by (job, cluster, namespace) (unpick_restore_held) == 1
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "Outside effects have not been released since a restore"}
      - alert: UnpickCertificateExpiring
        expr: unpick_certificate_remaining_seconds < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires within 30 days"}
      - alert: UnpickSignOnUnreachable
        expr: unpick_oidc_unreachable == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot fetch the sign-on provider's keys"}

package dev.unpick.model.view;

/** One line of a repair's audit report. */
public sealed interface AuditLine
    permits RepairSummary, DecisionRecord, AffectedAction, OutsideEffect {}

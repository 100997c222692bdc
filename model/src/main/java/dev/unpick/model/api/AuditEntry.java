package dev.unpick.model.api;

/**
 * Something that an operator did outside any repair.
 *
 * @param number from 1, in the order of recording
 * @param micros when it was recorded
 * @param action {@code token}, {@code resolve}, {@code move}, {@code resume} or {@code choose}
 */
public record AuditEntry(
    long number, long micros, String principal, String action, String detail, String reason) {}

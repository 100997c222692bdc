package dev.unpick.sdk;

/**
 * An amount of money.
 *
 * @param currency an ISO 4217 code, such as EUR
 * @param minorUnits cents, pence or the like
 */
public record Money(String currency, long minorUnits) {}

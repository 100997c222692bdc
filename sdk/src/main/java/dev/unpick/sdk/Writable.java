package dev.unpick.sdk;

/** What a handler can {@linkplain Handler#writes declare that it writes}. */
public sealed interface Writable permits Table, Field {}

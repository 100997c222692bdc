package dev.unpick.sdk;

/** The payload of an effect that leaves by SMTP. The effect's reference is the recipient. */
public record Mail(String subject, String body) {}

package dev.unpick.lab.apps.telecom;

/** The bundles as they are advertised. */
enum Offer {
  SMALL(100, 500),
  LARGE(300, 1200),
  BUSINESS(500, 1500);

  final long minutes;
  final long cents;

  Offer(long minutes, long cents) {
    this.minutes = minutes;
    this.cents = cents;
  }
}

/**
 * Benchmarks: a harness that loads history, runs a cluster and checks it, and one class a scenario.
 */
@NullMarked
package dev.unpick.lab.bench;

import org.jspecify.annotations.NullMarked;

/**
 * Shows an auditor that a repair is right. It reads a copy of a cluster's stores, and the oracle
 * judges them. The engine's code only decodes the repairs' orders and the effects' statuses.
 */
@NullMarked
package dev.unpick.verify;

import org.jspecify.annotations.NullMarked;

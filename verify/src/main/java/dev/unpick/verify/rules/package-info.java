/**
 * A second opinion on what an attached database's rules did. It starts from the journal and the
 * tables, and shares no code with the adapter's or the engine's following of rules.
 */
@NullMarked
package dev.unpick.verify.rules;

import org.jspecify.annotations.NullMarked;

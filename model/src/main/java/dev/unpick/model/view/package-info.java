/** What operators, auditors and agents read about history and repairs. All of it maps to JSON. */
@NullMarked
package dev.unpick.model.view;

import org.jspecify.annotations.NullMarked;

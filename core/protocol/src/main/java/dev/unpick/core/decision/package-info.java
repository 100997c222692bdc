/** Why a person is asked, and how decisions are grouped and shown. */
@NullMarked
package dev.unpick.core.decision;

import org.jspecify.annotations.NullMarked;

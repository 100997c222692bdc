/** The lists of what repairs cannot know, and ask a person. No replay reads them. */
@NullMarked
package dev.unpick.core.question;

import org.jspecify.annotations.NullMarked;

/** What a service's author sees: tables, handlers, their context, and kinds of outside effect. */
@NullMarked
package dev.unpick.sdk;

import org.jspecify.annotations.NullMarked;

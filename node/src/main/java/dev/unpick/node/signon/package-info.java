/** Sign-on through the firm's OpenID Connect provider. */
@NullMarked
package dev.unpick.node.signon;

import org.jspecify.annotations.NullMarked;

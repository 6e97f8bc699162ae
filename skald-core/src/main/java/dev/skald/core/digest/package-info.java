/** Tells a repeated request from another use of its key, by a digest of its body. */
package dev.skald.core.digest;

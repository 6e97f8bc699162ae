/** Tidewell, an example marketplace. Start at {@link dev.skald.tidewell.Checkout}. */
package dev.skald.tidewell;

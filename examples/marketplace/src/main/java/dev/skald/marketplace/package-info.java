/** A marketplace in which one order buys from several sellers. */
package dev.skald.marketplace;

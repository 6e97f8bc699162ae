/** A tour of the marketplace on three real nodes. */
package dev.skald.marketplace.demo;

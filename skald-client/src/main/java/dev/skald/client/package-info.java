/**
 * The Java client. {@link dev.skald.client.SkaldClient} blocks, {@link
 * dev.skald.client.AsyncClient} returns futures, and {@link dev.skald.client.Transport} sends
 * untyped requests for tools.
 */
package dev.skald.client;

/**
 * Indexes of objects and sagas. An owner's shard notes which terms it has posted, and sends each
 * change through its outbox to the shard that keeps that entry. A look-up reads a term's entries,
 * and then asks their owners.
 */
package dev.skald.core.index;

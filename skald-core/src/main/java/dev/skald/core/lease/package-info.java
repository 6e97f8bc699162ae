/**
 * A node's side of declared limits. Each attempt at a call takes a permit from the node's {@link
 * dev.skald.core.lease.Lease}, which gets them in blocks from the service's {@code PermitServer}.
 */
package dev.skald.core.lease;

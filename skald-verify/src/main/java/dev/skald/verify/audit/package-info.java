/** Checks histories, the cluster's final state and the provider's ledger against each promise. */
package dev.skald.verify.audit;

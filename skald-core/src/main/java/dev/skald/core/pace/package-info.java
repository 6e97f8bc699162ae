/** Keeps what a fault has delayed from reaching a service all at once. */
package dev.skald.core.pace;

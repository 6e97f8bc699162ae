/** Code that misbehaves on request, for {@code skald bench trouble}. */
package dev.skald.tidewell.nuisance;

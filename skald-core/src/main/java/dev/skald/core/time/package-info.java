/** Works out a shard's time from its replicas' clocks, so that no one wrong clock is believed. */
package dev.skald.core.time;

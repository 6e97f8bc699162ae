/** What all the shards of a node share. Any thread may use it. */
package dev.skald.core.environment;

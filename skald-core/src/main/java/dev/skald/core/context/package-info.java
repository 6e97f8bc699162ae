/** What all parts of a shard's leader share: its rows, its time and its open batch. */
package dev.skald.core.context;

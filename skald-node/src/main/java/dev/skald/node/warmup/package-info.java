/** Gets a started node's code compiled, and says when the node is warm enough for full load. */
package dev.skald.node.warmup;

/** Event loops that survive a handler that never returns. */
package dev.skald.node.loop;

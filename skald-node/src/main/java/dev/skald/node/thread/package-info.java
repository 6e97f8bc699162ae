/** How the kernel schedules a node's threads. */
package dev.skald.node.thread;

/** How a node's threads are scheduled, and how they outlive their work's failures. */
package dev.skald.node.thread;

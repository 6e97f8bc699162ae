/**
 * A node process: {@link dev.skald.node.Skald} starts one, and the rest of this package wires it.
 */
package dev.skald.node;

/** The application's calls to the outside. */
package dev.skald.node.outbound;

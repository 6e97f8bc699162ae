/**
 * The application's calls to the outside: an HTTP client on the node's loops, made of Netty's
 * codecs, and threads for code that blocks.
 */
package dev.skald.node.outbound;

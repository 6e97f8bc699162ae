/** Tokens, certificates and TLS. */
package dev.skald.node.security;

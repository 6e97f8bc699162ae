/** A node's configuration file. */
package dev.skald.node.config;

/** Makes a new cluster's folders, credentials and configuration. */
package dev.skald.node.setup;

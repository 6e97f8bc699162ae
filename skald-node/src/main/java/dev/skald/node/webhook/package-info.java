/** The routes of docs/webhooks.md. */
package dev.skald.node.webhook;

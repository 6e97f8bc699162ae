/** An HTTP server with bounded memory, which knows nothing of the routes. */
package dev.skald.node.http;

/** The routes of docs/http-api.md. */
package dev.skald.node.api;

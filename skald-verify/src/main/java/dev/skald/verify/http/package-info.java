/** A small HTTP/1.1 client that says whether a failed request could have reached the server. */
package dev.skald.verify.http;

/** Applications' values as clients and services send and see them, which is Jackson's job. */
package dev.skald.model.json;

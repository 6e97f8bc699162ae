/** Describes an application's HTTP interface in OpenAPI 3.1. */
package dev.skald.core.openapi;

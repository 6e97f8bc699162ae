/** A Skald application inside Spring Boot. */
package dev.skald.examples.spring;

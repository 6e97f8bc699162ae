#!/usr/bin/env node
import { readFileSync } from "node:fs";
import { type Description, generate } from "./generate.js";

const [file, ...rest] = process.argv.slice(2);
if (file === undefined || file.startsWith("-") || rest.length > 0) {
  console.error("Usage: skald-types openapi.json > app.ts\nGet the description from a node's /v1/openapi.json.");
  process.exit(2);
}
try {
  process.stdout.write(generate(JSON.parse(readFileSync(file, "utf8")) as Description));
} catch (error) {
  console.error(`skald-types: ${file}: ${(error as Error).message}`);
  process.exitCode = 1;
}

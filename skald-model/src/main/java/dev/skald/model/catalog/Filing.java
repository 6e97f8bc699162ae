package dev.skald.model.catalog;

import java.util.List;

/**
 * What an object or a saga is filed under.
 *
 * @param byCode the indexes for which the application's code, such as a migration, had to read it.
 *     Another build may file it otherwise in those.
 */
public record Filing(List<Term> terms, List<IndexModel> byCode) {
  public static final Filing NONE = new Filing(List.of(), List.of());
}

package dev.skald.node.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.skald.node.config.ConfigException;
import dev.skald.node.config.TextFiles;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file of bearer tokens, one on each line. */
public final class TokenFile {
  private static final Logger LOG = LoggerFactory.getLogger(TokenFile.class);
  private static final Pattern TOKEN = Pattern.compile("[A-Za-z0-9._~+/=-]{16,512}");

  private final Path file;
  private volatile List<String> tokens;
  private String trouble = "";

  /** Throws {@link ConfigException} if the file is missing or wrong. */
  public TokenFile(Path file) {
    this.file = file;
    tokens = read(file);
    Secrets.warnIfPublic(file);
  }

  public String first() {
    return tokens.getFirst();
  }

  /** The time that it takes does not depend on how much of a token is right. */
  public boolean accepts(byte[] presented) {
    boolean found = false;
    for (String token : tokens) {
      found |= MessageDigest.isEqual(presented, token.getBytes(ISO_8859_1));
    }
    return found;
  }

  /** Takes up changes. A half-saved or wrong file leaves the last good tokens in force. */
  public void reload() {
    try {
      List<String> fresh = read(file);
      if (!fresh.equals(tokens)) {
        tokens = fresh;
        LOG.info("Now accepting the {} token(s) in {}", fresh.size(), file);
      }
      trouble = "";
    } catch (ConfigException e) {
      if (!trouble.equals(e.getMessage())) {
        trouble = String.valueOf(e.getMessage());
        LOG.warn("Keeping the earlier tokens, because {}", trouble);
      }
    }
  }

  private static List<String> read(Path file) {
    List<String> tokens = new ArrayList<>();
    List<String> lines = TextFiles.read(file).lines().map(String::strip).toList();
    for (int i = 0; i < lines.size(); i++) {
      String line = lines.get(i);
      if (TOKEN.matcher(line).matches()) {
        tokens.add(line);
      } else if (!line.isEmpty() && !line.startsWith("#")) {
        throw new ConfigException(
            file + ", line " + (i + 1) + ": a token has 16 to 512 letters, digits or ._~+/=-");
      }
    }
    if (tokens.isEmpty()) {
      throw new ConfigException(file + " has no token");
    }
    return List.copyOf(tokens);
  }
}

package dev.skald.node.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.skald.node.config.ConfigException;
import dev.skald.node.config.TextFiles;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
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

  /** Throws {@link ConfigException} if the file is missing, wrong or readable by all. */
  public TokenFile(Path file) {
    this.file = file;
    tokens = read(file);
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

  /**
   * Takes up changes. A wrong file adds no token. It may be half saved, so it revokes those that it
   * lacks only once it has been wrong twice in a row.
   */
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
        LOG.warn("Taking no new tokens, because {}", trouble);
      } else {
        revokeUnlisted();
      }
    }
  }

  private void revokeUnlisted() {
    String listed;
    try {
      // Tokens are ASCII, so this finds them in any encoding that an editor may have used.
      listed = Files.readString(file, ISO_8859_1).replace("\0", "").replaceAll("#.*", "");
    } catch (NoSuchFileException | AccessDeniedException e) {
      listed = "";
    } catch (IOException passing) {
      return; // Such as a shortage of file descriptors.
    }
    List<String> words = TOKEN.matcher(listed).results().map(MatchResult::group).toList();
    List<String> kept = tokens.stream().filter(words::contains).toList();
    if (kept.size() < tokens.size()) {
      LOG.warn("Revoked {} token(s) not found in {}", tokens.size() - kept.size(), file);
      tokens = kept;
    }
  }

  private static List<String> read(Path file) {
    List<String> tokens = new ArrayList<>();
    List<String> lines = TextFiles.readSecret(file).lines().map(String::strip).toList();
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

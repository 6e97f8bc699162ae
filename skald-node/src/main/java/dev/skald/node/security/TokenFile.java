package dev.skald.node.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.skald.core.cluster.Moment;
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
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file of bearer tokens, with one {@link Credential} on each line. */
public final class TokenFile {
  private static final Logger LOG = LoggerFactory.getLogger(TokenFile.class);

  /** No request is judged by a reading that is older than this. */
  private static final long FRESH_MILLIS = 2000;

  /** A credential, with its token ready to be compared. */
  private record Accepted(Credential credential, byte[] token) {
    Accepted(Credential credential) {
      this(credential, credential.token().getBytes(ISO_8859_1));
    }
  }

  private final Path file;
  private final Caller unnamed;
  private volatile List<Accepted> accepted;
  private String trouble = "";

  /** While the file is missing or forbidden, the tokens that it last held. None of them works. */
  private volatile List<Accepted> suspended = List.of();

  private volatile boolean readable = true;

  /** When the last reading began. */
  private volatile Moment readAt;

  private final Supplier<Moment> clocks;

  TokenFile(Path file, Caller unnamed, Supplier<Moment> clocks) {
    this.clocks = clocks;
    readAt = clocks.get();
    this.file = file;
    this.unnamed = unnamed;
    accepted = read().stream().map(Accepted::new).toList();
  }

  /** Throws {@link ConfigException} if the file is missing, wrong or readable by all. */
  public static TokenFile ofClients(Path file) {
    return new TokenFile(file, Caller.CLIENT, TokenFile::now);
  }

  /** As {@link #ofClients}, but a token with no name may do everything. */
  public static TokenFile ofAdmins(Path file) {
    return new TokenFile(file, Caller.ADMIN, TokenFile::now);
  }

  private static Moment now() {
    return new Moment(System.nanoTime() / 1_000_000, System.currentTimeMillis());
  }

  /**
   * Reads the file now if no {@link #reload} has lately, as after a slow start, a pause or a sleep.
   * Either clock may be the only one that shows that.
   */
  public void keepFresh() {
    if (isStale()) {
      synchronized (this) {
        if (isStale()) {
          reload();
        }
      }
    }
  }

  private boolean isStale() {
    Moment now = clocks.get();
    Moment read = readAt;
    return now.millis() - read.millis() > FRESH_MILLIS
        || now.wallMillis() - read.wallMillis() > FRESH_MILLIS;
  }

  /** The first token that has no name, and so all of this file's rights; or else the first. */
  public String first() {
    List<Credential> all = credentials();
    return all.stream()
        .filter(each -> each.caller().equals(unnamed))
        .findFirst()
        .orElseGet(all::getFirst)
        .token();
  }

  public List<Credential> credentials() {
    return accepted.stream().map(Accepted::credential).toList();
  }

  /** False while the file is missing, or forbidden to the node. */
  public boolean readable() {
    return readable;
  }

  /**
   * Whether only the file's absence keeps this token out, so that another node may well take it.
   */
  public boolean isSuspended(byte[] presented) {
    return find(suspended, presented) != null;
  }

  public @Nullable Caller callerOf(byte[] presented) {
    return find(accepted, presented);
  }

  /** The time that it takes does not depend on how much of a token is right. */
  private static @Nullable Caller find(List<Accepted> among, byte[] presented) {
    Caller found = null;
    for (Accepted each : among) {
      if (MessageDigest.isEqual(presented, each.token())) {
        found = each.credential().caller();
      }
    }
    return found;
  }

  /**
   * Takes up changes. A wrong file adds no token. It may be half saved, so it revokes those that it
   * lacks only once it has been wrong twice in a row.
   */
  public synchronized void reload() {
    Moment began = clocks.get();
    try {
      List<Credential> fresh = read();
      if (!fresh.equals(credentials())) {
        accepted = fresh.stream().map(Accepted::new).toList();
        LOG.info("Now accepting the {} token(s) in {}", fresh.size(), file);
      }
      trouble = "";
      endSuspension();
    } catch (ConfigException e) {
      if (!trouble.equals(e.getMessage())) {
        trouble = String.valueOf(e.getMessage());
        LOG.warn("Taking no new tokens, because {}", trouble);
      } else {
        revokeUnlisted();
      }
    }
    readAt = began;
  }

  private void revokeUnlisted() {
    String listed;
    try {
      // Tokens are ASCII, so this finds them in any encoding that an editor may have used.
      listed = Files.readString(file, ISO_8859_1).replace("\0", "").replaceAll("#.*", "");
    } catch (NoSuchFileException | AccessDeniedException e) {
      suspend();
      return;
    } catch (IOException perhapsPassing) {
      if (!Files.isRegularFile(
          file)) { // That needs no file descriptor, of which there may be none.
        suspend();
      }
      return;
    }
    endSuspension();
    List<Credential> found = listed.lines().flatMap(this::salvage).toList();
    // A token that is listed with other scopes goes too, since those may be fewer.
    List<Accepted> kept =
        accepted.stream().filter(each -> listedAsItIs(each.credential(), found)).toList();
    if (kept.size() < accepted.size()) {
      LOG.warn("Revoked {} token(s) not found in {}", accepted.size() - kept.size(), file);
      accepted = kept;
    }
  }

  /** Any of the tokens may have been revoked by whoever took the file away. */
  private void suspend() {
    if (readable) {
      LOG.error("Taking none of the tokens of {} until it can be read again", file);
      readable = false;
      suspended = accepted;
      accepted = List.of();
    }
  }

  private void endSuspension() {
    suspended = List.of();
    readable = true;
  }

  private static boolean listedAsItIs(Credential credential, List<Credential> found) {
    return found.contains(credential)
        && found.stream()
            .allMatch(
                other -> other.equals(credential) || !other.token().equals(credential.token()));
  }

  /** The credentials on a line of a wrong file. One whose scopes can't be read gets none. */
  private Stream<Credential> salvage(String line) {
    int name = line.indexOf('[');
    try {
      return Stream.of(Credential.parse(line.substring(Math.max(0, name)), unnamed));
    } catch (IllegalArgumentException wrong) {
      Caller caller = name >= 0 || line.contains(":") ? Caller.NOBODY : unnamed;
      return Credential.TOKEN
          .matcher(line)
          .results()
          .map(MatchResult::group)
          .map(token -> new Credential(token, caller));
    }
  }

  private List<Credential> read() {
    List<Credential> credentials = new ArrayList<>();
    List<String> lines = TextFiles.readSecret(file).lines().map(String::strip).toList();
    for (int i = 0; i < lines.size(); i++) {
      if (lines.get(i).isEmpty() || lines.get(i).startsWith("#")) {
        continue;
      }
      try {
        Credential credential = Credential.parse(lines.get(i), unnamed);
        credentials.add(credential);
        if (!listedAsItIs(credential, credentials)) {
          throw new IllegalArgumentException("an earlier line gives this token other rights");
        }
      } catch (IllegalArgumentException wrong) {
        throw new ConfigException(file + ", line " + (i + 1) + ": " + wrong.getMessage(), wrong);
      }
    }
    if (credentials.isEmpty()) {
      throw new ConfigException(file + " has no token");
    }
    return credentials;
  }
}
